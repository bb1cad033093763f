# `keel start`, `install` and `open` waited 10 minutes beside a peer of an earlier release

- **Found by:** an independent tester (a model).
- **Symptom:** They printed nothing, although their child had exited at once.
- **Cause:** Any holder of the lock counted as a peer that was about to be ready.
- **Fix:** The lock tells a peer of this release from any other holder, and the command fails for the latter. While it waits for a peer, it says so after 5 s.
- **Test:** `LaptopCommandsTest.startFailsWhileAnotherProgramHoldsTheLock`.
