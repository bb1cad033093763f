# A revert after an undo and redo erased titles and attributes

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** Rename, undo, redo and revert left an empty label.
- **Cause:** The redo retracts the old value. The revert inserted that value again, but removed only retractions by the reverted
  edits.
- **Fix:** A retraction by others is respected only while the withdrawn value is the original entry, so it was never undone.
  Writing no retraction in a redo was rejected: stored manuals have such retractions, and the redo of an attribute's removal looks
  like an undo.
- **Test:** `RevertTest.restoresValuesAfterAnUndoAndRedo`.
- **Cost and remainder:** The undo of an attribute's removal restores the value even if its author has concurrently undone it.
