# A restored merged cell still lost its rows

- **Found by:** an independent tester (a model) of [an earlier fix](reverted-column-deletion-shifts-row-span.md).
- **Symptom:** A row was inserted between the rows of a deleted merged cell. After a `restore` of the entry, or an undo that was concurrent with the insert, the later rows were empty, with no conflict.
- **Cause:** `RestoredSpans` ran only for an undo or revert, and only over the rows that its peer held.
- **Fix:** It also runs for a `restore`. The insert and the restore write different values to one attribute of the next row, which is a conflict if they are concurrent.
- **Test:** `RestoredSpanTest.restoreDividesTheCellAroundAnInsertedRow` and `undoConcurrentWithARowInsertKeepsTheRowsOrListsAConflict`.
- **Cost and limits:** A restore writes one attribute for each covered row. Choosing a side of the conflict fills no cell. Earlier releases do not write the attribute.
