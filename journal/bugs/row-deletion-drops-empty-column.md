# Deleting a row removes an empty last column

- **Found by:** the intention checker (`tables` 7002436).
- **Symptom:** A row is inserted inside a row span of the last column, so it has no entry there. After all other rows are deleted,
  the grid has two columns instead of three. No value is lost.
- **Cause:** Product, from reading the code. Without `cols` or column specifications, `TableSource` derives `originalColumnCount`
  from the entries of the remaining rows, and `planDeleteRow` does not record the count.
- **Fix:** The deletion of a row or column pins such a column as `keel-original-N`.
- **Test:** `KnownTreeFaultsTest.rowDeletionKeepsEmptyLastColumn`.
- **Attempts:** Pinning at the deletion of a table's only row made its undo visible (8113075), so that case has no pin.
