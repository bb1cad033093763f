# An import on a stopped peer reported a failure, but was saved

- **Found by:** an independent operator tester (a model), on real peers.
- **Symptom:** After a failed `fsync`, the command exited with 1, so an operator would import the chapter twice.
- **Cause:** The message did not say that the outcome is unknown, and a failed close hid a success.
- **Fix:** It says so, and an acknowledged import succeeds.
- **Test:** `FailedSyncTest.importOnAStoppedPeerSaysThatItMayBeSaved`.
