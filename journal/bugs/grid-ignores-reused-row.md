# The editor took a reused row for empty cells

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** A copy of two columns showed the whole reused row under them. A value that was pasted or typed into that row was invisible.
- **Cause:** The grid has placeholder cells for a row with a `conref`.
- **Fix:** Tab and Enter pass the row. A paste over it, and a copy of only some of its columns, are refused with a notice.
- **Test:** `imported-blocks.spec.ts`.
