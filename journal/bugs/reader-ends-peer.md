# `keel status` could end a starting or repairing peer

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** The peer exited with "in use by another Keel process".
- **Cause:** A command holds a shared lock while it reads the files of a stopped peer, and the peer tried its lock once.
- **Fix:** An exclusive lock waits up to 60 s while only readers hold the file.
- **Test:** `CommandTargetTest.startingPeerWaitsForACommandThatReadsTheDirectory`.
