# A redo after a restart cancelled a colleague's restoration of deleted text

- **Found by:** the random reversals of `RedoAgainstRevertTest`.
- **Symptom:** Ben reverts Ann's deletion of a word. She undoes it, restarts her peer and redoes it. The word stayed deleted, with no conflict.
- **Cause:** The merge recognizes a redo by the site of the restoration that it removes, and a restart changes the site. The redo so counted as another author's deletion, which an undo does not revert.
- **Fix:** If both versions have restored the text, and a further site has removed only one's copy, neither version counts as their base. That is a `concurrent_text` conflict, unless the versions can be combined: a single restored word is shown without one.
- **Rejected on paper:** Letting the restoration win would silently revive a word that a third author has deleted on purpose. The merge cannot tell that from a redo.
- **Test:** `RedoAgainstRevertTest.randomReversalsKeepEachNetChangeOrAreListed`.
