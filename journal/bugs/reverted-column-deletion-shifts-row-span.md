# Reverting a column deletion took a merged value from its row

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** A row was inserted between the rows of a merged cell whose column was deleted. After the revert, the later row was empty. If an earlier release had deleted the column, the new row had the value.
- **Cause:** Row commands do not see a deleted span. It ended before the new row, or `morerows` counted that row.
- **Fix:** A row that is inserted while a column is deleted is marked, and `RestoredSpans` divides the cell around it. If rows were moved, or inserted by an earlier release, the former rows are unknown, and the entry is reported as skipped.
- **Test:** `RestoredSpanTest`. `FormatTwoSpanTest.rowInsertedWhileTheCellWasDeletedIsNotCovered` had expected the empty row, and now requires its value.
