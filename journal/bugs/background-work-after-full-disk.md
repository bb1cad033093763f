# Background work did not resume after a full disk

- **Found by:** an independent tester of the operator's tools (a model), as a lead; then reproduced on real processes.
- **Symptom:** Once there was space again, a release was not prepared before it was opened or the peer restarted, and pictures waited up to 60 s.
- **Cause:** A failed preparation counted as final, and a failed picture write started a fixed delay.
- **Fix:** Both resume once 256 MB are free. A preparation that fails again, or with an I/O error, is retried at doubling intervals of up to 10 minutes.
- **Test:** `ReleaseCommandsTest.releaseIsPreparedAgainAfterAFullDisk`, `BlobExchangeTest.downloadsResumeOnceThereIsSpace`.
