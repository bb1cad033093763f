# An undone column insertion shortened a merged cell

- **Found by:** an independent operator tester (a model).
- **Symptom:** A value vanished from an original column, if a colleague had written in the new one.
- **Cause:** The undo kept the column, but removed the record of the spans that cover it.
- **Fix:** That record is a pin, which is never reverted. One attribute stays for each undone column.
- **Test:** `MergedCellTest.spanCoversAnUndoneColumnInWhichSomeoneHasWritten`.
