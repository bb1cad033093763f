# The undo of a row move spread a colleague's value

- **Found by:** an independent tester (a model).
- **Symptom:** A move had divided a merged cell. A colleague changed the part that stayed, and the undo gave that value to the moved row too.
- **Cause:** The guard checked only the copy, and only in an undo.
- **Fix:** An undo or revert is also skipped if the source differs from the copy.
- **Test:** `PartialUndoTest.rowMoveStaysIfEitherPartOfItsMergedCellHasChanged`.
