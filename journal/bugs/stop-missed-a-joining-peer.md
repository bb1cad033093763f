# `keel stop` said "No peer is running" while a peer joined

- **Found by:** an independent tester (a model).
- **Symptom:** The status was 0, and the peer went on.
- **Cause:** A joining peer has no `endpoint.json`, and the test of the lock failed first for lack of a manual.
- **Fix:** `LockHolder` reads the lock itself, and the process id from it.
- **Test:** `LaptopCommandsTest.stopEndsAPeerThatWaitsForItsSource`.
