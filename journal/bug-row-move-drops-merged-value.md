# A moved row lost the value of its merged cell

- **Found by:** an independent tester (a model), as a lead.
- **Symptom:** A row that the API moved out of a row span had an empty cell. So had the rest of the span if its first row left, or if another row was moved into it.
- **Cause:** Only the table commands copied a merged cell.
- **Fix:** After a run of moves and splits, `SpanDivider` replaces a cell whose rows were separated by one copy for each run of rows.
  It deletes the original, so a concurrent change of the value is a conflict.
- **Test:** `RowMoveTest`. Three older tests expected the empty cell, and now expect the value.
- **Cost:** Such a move reads its table twice, and the cell's entries get new ids.
