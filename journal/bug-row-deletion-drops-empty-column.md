# Deleting a row removes an empty last column

- **Found by:** the intention checker (`tables` 7002436).
- **Symptom:** A row is inserted inside a row span of the last column, so it has no entry there. After all other rows are deleted,
  the grid has two columns instead of three. No value is lost.
- **Cause:** Product, from reading the code. Without `cols` or column specifications, `TableSource` derives `originalColumnCount`
  from the entries of the remaining rows, and `planDeleteRow` does not record the count.
- **Fix:** Open. None was tried, for lack of time.
- **Test:** `KnownTreeFaultsTest.rowDeletionKeepsEmptyLastColumn`, expected to fail.
