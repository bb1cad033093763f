# A moved row kept an outdated merged value

- **Found by:** an independent tester of [the fix for moved rows](row-move-drops-merged-value.md) (a model).
- **Symptom:** Three rows shared 150. None of these cases had a conflict:
  1. The third row was moved out while another engineer deleted or moved the first, and corrected the rest to 55. It kept 150.
  2. The first and second rows were moved out concurrently. The third was empty.
  3. The undo of a move removed a later correction of the moved row.
- **Cause:** A copy was compared only with its sources. The copy for the remaining rows left with the second row. The undo deleted the copy.
- **Fix:** `RowCopies` lists a copy at a moved row that lacks a change of another copy, and the row without a value, as `concurrent_split`. The undo is reported as `skipped`.
- **Test:** `RowMoveTest.changeOfASiblingCopyIsListed`, `rowThatConcurrentMovesLeaveWithoutTheValueIsListed`, `undoOfAMoveKeepsALaterCorrection`.
- **Failed attempt:** Undoing the move but keeping the changed copy gave its value to the rows below it.
- **Cost:** A deliberate difference between copies must be dismissed once. Listing conflicts scans the row group for each copy at a moved row. The undo skips the whole edit.
