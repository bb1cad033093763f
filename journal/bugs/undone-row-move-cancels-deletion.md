# An undone move of a row to another table cancelled a concurrent deletion

- **Found by:** an independent tester (a model).
- **Symptom:** Ann moved a row to another table and undid that, while Ben deleted the row or its table. The row stayed, with no conflict.
- **Cause:** The fix of [a lost column value](moved-row-loses-deleted-column.md) gave each entry a target without an inverse. After the undo the entries still counted as moved, and retained their ancestors.
- **Fix:** Those targets have inverses, which `InverseRecorder` also recovers for a revert. `RenewedEntries` omits them if the row has been moved again, so a skipped undo leaves the values protected, and for an entry that has been deleted since.
- **Test:** `UndoneRowMoveTest`: undos, reverts and redos of the move of a row or row group, against deletions of an entry, row, group, column or table.
