# A lock taken during a repair ended the peer

- **Found by:** an independent tester of the operator's tools (a model), as a lead; then reproduced on real processes.
- **Symptom:** The peer exited with "in use by another Keel process" if another process took the exclusive lock, as `keel import` does, while the peer
  restarted for a repair. A shared lock, as that of `keel status`, was harmless.
- **Cause:** The peer releases the lock for the restart, and waited only for readers.
- **Fix:** The restart waits for the lock, unless another peer serves the directory.
- **Test:** `RepairOnProcessTest.repairWaitsForACommandThatHasLockedTheDirectory`.
