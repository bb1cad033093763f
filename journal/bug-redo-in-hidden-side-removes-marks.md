# A redo in a hidden side removes marks from the visible text

- **Found by:** the intention checker (`marks` 7001435).
- **Symptom:** B types and undoes it in a version that a concurrent edit then hides. B edits the visible version and redoes the
  first edit. The text stays the same, but the digits of `k26p` lose their marks. Logging the marks after each step confirmed that
  the redo removes them.
- **Cause:** Product. Unconfirmed hypothesis: the redo is based on a version without those digits, and `MarkMerger.showMarksOf`
  attributes their marks to a hidden side that shares them.
- **Fix:** Open. None was tried, for lack of time.
- **Test:** `KnownTextFaultsTest.redoInHiddenSideKeepsVisibleMarks`, expected to fail.
