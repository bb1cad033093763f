# A merged cell covered other rows

- **Found by:** an independent tester of the merge rules (a model).
- **Symptom:** After two concurrent `deleteRow` commands in a span, the next row had its torque. After two `insertRow` commands,
  the last row had none.
- **Cause:** A span was the count `morerows`, and both peers wrote the same count.
- **Fix:** Before anything changes its rows, a span is pinned: the entry gets an id, and each covered row names it (`SpanIds`). A
  row command then changes no count. The id is an attribute, so that copies of the entry and a JSON Lines import keep it. A plain
  change of `morerows` is translated.
- **Test:** `MergedCellTest`, and the intention checker's new rule `checkSpans` with the workload `spans`. The former code fails
  that rule in 26 of 2,000 `tables` histories and 31 of 2,000 `spans` histories.
  `TableTest.plainDeleteOrMoveOfARowInASpanShiftsNoValue` expected the fault (a value over a row that it never covered); it now
  expects the exact right grid.
- **Cost and limits:** One attribute for each covered row. Table commands no longer update `morerows` in JSON Lines; XML and HTML
  have the counts. Deleting or moving a row of a table without `cols` reads the table once.
