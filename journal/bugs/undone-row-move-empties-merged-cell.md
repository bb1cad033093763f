# The undo of a row move empties a merged cell whose source row was deleted (open)

- **Found by:** an independent tester (a model).
- **Symptom:** A move divides a merged "50", so its second row gets a copy. The first row is deleted, and the move is undone or reverted, afterwards or concurrently. The second row has no value, with no conflict and nothing skipped.
- **Cause:** By reading: the undo deletes the copy although its source is in a deleted row.
- **Fix:** None was tried.
- **Test:** `RowMoveTest` has three expected failures, whose names end in `TheSourceRowKeepsTheValue`.
