# An enrolment just after a start was refused as busy

- **Found by:** a run of the test suite.
- **Symptom:** A test failed on a loaded machine with "this peer has not loaded device.key".
- **Cause:** The peer answers before it has loaded that key, and the enrolment did not wait for it.
- **Fix:** It waits for up to 15 s, as a revocation does.
- **Test:** Each test of `ApprovalFixture` enrols just after a start; none forces the delay.
