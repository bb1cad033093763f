# Two listings disagreed about the copies of a restored row

- **Found by:** the intention checker (`spans` 60003121).
- **Symptom:** After the undo of a row's deletion, the cached and the computed list differed in the conflict of two copies of a merged cell.
- **Cause:** A copy was indexed as a candidate only while it was visible, which changes with its ancestors.
- **Fix:** Every copy is a candidate.
- **Test:** `KnownTreeFaultsTest.restoredCopiesAreInEveryListOfConflicts`.
