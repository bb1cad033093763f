# The page drew values under other columns

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** It ignored the spans of HTML and nested tables, gave a column to a comment or condition, and stacked a reused row
  in one cell. A Missing line within a row span shifted the next row, and so did a merged cell in copied plain text.
- **Cause:** Only CALS tables were rendered as tables, and the peer rendered reused cells as `div`. A row span does not count
  added rows.
- **Fix:** Every table is rendered from its grid, and reused rows have cells. A stub within a span goes into the next row. Plain
  text has a field for each covered slot.
- **Test:** `table-columns.spec.ts`, which compares drawn positions.
