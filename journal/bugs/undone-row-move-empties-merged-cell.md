# The undo of a row move emptied a merged cell whose source row was deleted

- **Found by:** an independent tester (a model).
- **Symptom:** A move divides a merged "50", so its second row gets a copy. The first row is deleted, and the move is undone or reverted, afterwards or concurrently. The second row has no value, with no conflict and nothing skipped.
- **Cause:** By reading: the undo deletes the copy although its source is in a deleted row.
- **Fix:** An undo or revert that would delete a copy whose source is deleted skips that table and reports it (`MergedCells.wouldDeleteCopyWithoutSource`). If the deletion is concurrent, the row lacks the value that its [slot record](../slot-records.md) has, and a conflict names it.
- **Test:** The three tests of `RowMoveTest` whose names end in `TheSourceRowKeepsTheValue`, and `SlotPropertiesTest`.
