# The undo of a restore keeps a restored split

- **Found by:** the intention checker (`structure` 7000885).
- **Symptom:** A section is concurrently deleted, split with an undo of the split, and has a child moved. Restoring the split part
  and undoing that at once shows the same text, but under the part instead of the original section, with an additional
  `concurrent_split` conflict.
- **Cause:** The undo hid the part first, and then refused to remove the boundary of a part that was not live.
- **Fix:** `SplitOperations.removeRestoredSplit`.
- **Test:** `KnownTreeFaultsTest.undoOfRestoreRemovesRestoredSplit`.
