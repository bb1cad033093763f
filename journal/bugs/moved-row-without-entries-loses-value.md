# A moved row that had no entry of its own lost its merged value

- **Found by:** `SlotPropertiesTest`.
- **Symptom:** In a table without `cols`, a merged cell covered all of a row. Moving that row left it empty, and the next row took the value, with no conflict.
- **Cause:** `EntryPinner` assumed that such a row is in no span, so the move neither pinned nor divided the cell.
- **Fix:** Any row of such a table may be in a span. A move of a row also releases no [slot](../slot-records.md) any more, so a similar fault would be listed.
- **Test:** `RowMoveTest.rowWithoutEntriesKeepsItsMergedValue`.
