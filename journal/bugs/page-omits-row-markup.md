# The page omitted the markup of table rows

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** Flagged and conditional rows looked valid, and a reused row was missing. Selecting cells beside it threw, after
  which typing went to wrong offsets. A DITA property without a type had its value in the first column.
- **Cause:** `renderRow` ignored the presentation of a row, and entries were placed only by order.
- **Fix:** Rows and groups show their words and reused cells, and a property's entries are placed by type.
- **Test:** `web/tests/page/imported-markup.spec.ts`.
