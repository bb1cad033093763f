# An older exchange file replaced the report of a newer one

- **Found by:** an independent tester (a model).
- **Symptom:** A hull was restored from a copy and said so in a file. The office then imported an older file that was still on the stick, and the hull refused the office's next file. By reading: any older file of a clock that is ahead had the same effect.
- **Cause:** A report with an edit that the stored one lacked always replaced it, in case the clock had been set back. Limiting a report's time to that of its import also lost the order of a clock that is ahead.
- **Fix:** A report keeps its writer's time, which decides unless there is evidence that the clock was set back (`DeviceReport.supersedesReport`). A file that has been imported before replaces no report.
- **Test:** `PartStoreTest.onlyALaterReportReplacesTheStoredOne`.
- **Cost:** 8 bytes in each file.
- **Limit:** Two files alone cannot tell a restore from a clock that was set back if the restore kept the copy id, as a disk snapshot does, and the older file has never been imported. That file then counts as the later one, and the next file is refused until the device answers it.
