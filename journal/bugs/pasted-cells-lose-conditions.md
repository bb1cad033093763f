# Cells pasted into a table lost conditions and reused values

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** "[deleted: 47]" became a valid 47, and a reused value an empty cell. A value also took over the condition of the
  paragraph that it replaced.
- **Cause:** The paste copied only the text and marks of a cell's first paragraph.
- **Fix:** A paragraph with conditions is inserted whole, and gets those of its cell and row.
- **Test:** `table-columns.spec.ts`, "pasted cells keep their conditions …".
- **Cost and limits:** A row's condition is repeated in each pasted cell.
