# A moved row lost the value of its merged cell

- **Found by:** an independent tester (a model), as a lead.
- **Symptom:** A row that the API moved out of a row span had an empty cell. So had the rest of the span if its first row left, or if another row was moved into it.
- **Cause:** Only the table commands copied a merged cell.
- **Fix:** After a run of moves and splits, `SpanDivider` gives each separated run of rows a copy without XML ids.
- **Test:** `RowMoveTest`. Three older tests expected the empty cell, and now expect the value.
- **Failed attempt:** The first version also replaced the original entry. A tester of the fix showed that later edits and undos of it then had no effect.
- **Cost:** Such a move reads its table twice. The next change of the original [lists the copy](copied-cell-misses-change.md).
