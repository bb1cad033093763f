# A moved row shifted its values

- **Found by:** independent testers of the merge rules and of the clients (models).
- **Symptom:** A row that a span covered was moved by the API, or by Alt+Down in an HTML table, and its values came under other
  headings.
- **Cause:** `EntryPinner` took the table's width from its first row, which was a title. The editor's guard read only CALS cells.
- **Fix:** Only `cols` proves that a row is complete. The editor asks the grid.
- **Test:** `MergedCellTest.plainDeleteOrMoveOfARowKeepsEachRowsValues`; `web/tests/page/table-rows.spec.ts`.
