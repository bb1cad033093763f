# Damage that was found during a start ended the process

- **Found by:** an independent storage tester (a model).
- **Symptom:** With a flipped bit in an archive file, `keel serve` exited with `RejectedExecutionException` instead of repairing it.
- **Cause:** The report stopped the event loop while the start still used it.
- **Fix:** The shutdown waits for the end of the start.
- **Test:** `UnsentCountTest.damagedFileNeitherEndsTheStartNorHidesAnEdit`. Its failure without the fix depends on a race.
