# Restoring a cell's version shifted its row

- **Found by:** an independent tester of the API (a model).
- **Symptom:** After a column was deleted, restoring the first version of the next cell put the maximum under "Min".
- **Cause:** `Reversion` removed the pins that the earlier version lacked.
- **Fix:** It leaves pins alone, as undo and revert do.
- **Test:** `MergedCellTest.restoredVersionOfACellKeepsItsPins`.
