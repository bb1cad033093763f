# After a start from an old copy, the retry of an undo said that it had skipped nothing

- **Found by:** an independent tester (a model).
- **Symptom:** The reply had the first edit, but `"skipped":[]`.
- **Cause:** The skipped nodes were stored only with the inverses, which no other peer has.
- **Fix:** An undo or revert records them as steps of its edit, which change no node. Without the edit's history, the reply has `skippedUnknown`.
- **Test:** `RepeatedRequestTest.undoThatReturnsToAnOldCopyListsItsSkippedNodes`.
- **Cost:** A new step in format 5, of a few bytes for each skipped node.
