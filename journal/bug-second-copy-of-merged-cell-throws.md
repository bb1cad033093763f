# Deleting the first column of an edited merged cell throws

- **Found by:** the intention checker (`spans` 7001745).
- **Symptom:** One author deletes the first row of a 2x2 merged cell, changes its value and deletes its first column. The last
  command throws `IllegalStateException` in `Document.prepareEdit`, before that edit is committed. No concurrency is needed. 4 of
  5,000 histories threw this exception type.
- **Cause:** Product, confirmed by the stack trace. The command inserts a second copy and deletes the first. For that deletion,
  `ImpliedChanges.listChanges` compares the copies. Their hashes differ, so `EntryCopies.hasCurrentSource` reads the children of
  the deleted original. That needs the record index, which `TransactionView.forEachIndexed` refuses during an edit.
- **Fix:** Open. None was tried, for lack of time.
- **Test:** `MergedCellTest.editedCopySurvivesDeletionOfItsFirstColumn` and
  `KnownTreeFaultsTest.commandOnAnEditedCellCopySucceeds`, expected to fail.
