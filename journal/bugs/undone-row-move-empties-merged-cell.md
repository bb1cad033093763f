# The undo of a row move empties a merged cell whose source row was deleted (open if concurrent)

- **Found by:** an independent tester (a model).
- **Symptom:** A move divides a merged "50", so its second row gets a copy. The first row is deleted, and the move is undone or reverted, afterwards or concurrently. The second row has no value, with no conflict and nothing skipped.
- **Cause:** By reading: the undo deletes the copy although its source is in a deleted row.
- **Fix:** An undo or revert that would delete a copy whose source is deleted skips that table and reports it (`MergedCells.wouldDeleteCopyWithoutSource`). If the deletion is concurrent, neither author sees that; a merge rule would have to list it, and none was tried.
- **Test:** The three tests of `RowMoveTest` whose names end in `TheSourceRowKeepsTheValue`. The concurrent one is expected to fail.
