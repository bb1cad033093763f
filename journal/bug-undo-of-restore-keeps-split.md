# The undo of a restore keeps a restored split

- **Found by:** the intention checker (`structure` 7000885).
- **Symptom:** A section is concurrently deleted, split with an undo of the split, and has a child moved. Restoring the split part
  and undoing that at once shows the same text, but under the part instead of the original section, with an additional
  `concurrent_split` conflict.
- **Cause:** Product. Inferred from the history only: the undo deletes the restored part, but does not remove the boundary that
  the restore reinstated.
- **Fix:** Open. None was tried, for lack of time.
- **Test:** `KnownTreeFaultsTest.undoOfRestoreRemovesRestoredSplit`, expected to fail.
