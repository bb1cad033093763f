# `keel exchange write` claimed history and pictures that the file lacked

- **Found by:** an independent tester (a model).
- **Symptom:** "It has the whole manual and its history", from a laptop that had just joined.
- **Cause:** The sentence was fixed, and the writer skipped what it lacked.
- **Fix:** The job reports `lacksHistory` and `missingPictureCount`, which includes damaged pictures. The command then warns instead.
- **Test:** `ExchangeFileTest.writerAndHoldersReportAMissingPicture`.
