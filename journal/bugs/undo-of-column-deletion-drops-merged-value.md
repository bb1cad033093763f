# The undo of a column's deletion took a merged value from a moved column

- **Found by:** a tester (a model), as a lead.
- **Symptom:** The first column of a merged cell was deleted, and the second moved. Undoing the deletion left the second one empty.
- **Cause:** The undo deleted the copy, and the restored entry no longer reached that column.
- **Fix:** The undo is skipped while the columns are apart. A move that the undoing author has not seen still ends the span.
- **Test:** `MergedCellTest.undoOfAColumnDeletionDropsNoValueOfAColumnThatWasMovedSince`.
