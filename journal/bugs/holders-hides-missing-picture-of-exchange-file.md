# After an exchange file, holders said "yes" for a hull without the release's picture

- **Found by:** an independent tester (a model).
- **Symptom:** The import turned "yes, fetching" into "yes".
- **Cause:** The file reported history gaps, but no missing pictures.
- **Fix:** Its report counts them. A *yes* for an unreachable device also has the time of its confirmation.
- **Test:** `ExchangeFileTest.writerAndHoldersReportAMissingPicture`.
