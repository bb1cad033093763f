# A redo that raced with a revert erased a title or hull mark

- **Found by:** an independent tester (a model).
- **Symptom:** A section had an empty title and no hull mark, with no conflict, after one author reverted a change while another undid and redid it.
- **Cause:** Each retracted the value that the other restored. A retraction did not say whether its value was replaced or removed. An undo also relied on an entry that a concurrent edit could remove.
- **Fix:** A replacement follows its retraction by a link, and values that only linked retractions hide are shown if no other is left. A restored value always gets a new entry. Earlier edits have no links, so stored releases keep their bytes. A change of an attribute costs one more entry.
- **Test:** `ValueUndoPropertiesTest`.
