# A stale splice after crossed joins duplicates text

- **Found by:** the intention checker (`traced_characters` and `surrogate_pairs` 7000584).
- **Symptom:** Two authors join two paragraphs in opposite orders, and one splits the result. A splice of a revision from before
  the merge then shows `HI1NOP` in one paragraph and `HIJKLMNOP` in the other. Conflicts are listed on both.
- **Cause:** Product. Inferred from the history only: the merge shows the word in the split part, the stale splice restores it in
  its original paragraph, and the two ranges are merged separately.
- **Fix:** Open. None was tried, for lack of time.
- **Test:** `KnownTextFaultsTest.staleSpliceAfterCrossedJoinsDuplicatesNoText`, expected to fail.
