# The first picture on a full disk got status 500

- **Found by:** an independent tester of the core (a model), on real peers.
- **Cause:** `LocalDisk.createDirectory` did not classify its failure.
- **Fix:** It reports `disk_full`, as a write does.
- **Test:** `FailedSyncTest.firstPictureOnAFullDiskIsRefusedAsDiskFull`.
