# A side of a conflict ends inside a word at an undone join

- **Found by:** the intention checker (`traced_characters` and `surrogate_pairs` 7003088).
- **Symptom:** A joins two paragraphs and edits the word across the join to `WXYLMNOP`. C deletes the first paragraph, joins the
  second to its predecessor and undoes that join. A conflict on the deleted paragraph has the sides `WXYL` and `WXYL[…]`. Nobody
  saw `WXYL` as a word. No character is lost.
- **Cause:** Product, minor. Inferred from the history only: the undo restores the boundary inside the word, and the first side
  has no truncation marker.
- **Fix:** Open. None was tried, for lack of time.
- **Test:** `KnownTextFaultsTest.undoneJoinTruncatesNoWordInSide`, expected to fail.
