# The undo of an insert misjudged who had written in it

- **Found by:** an independent tester of the merge rules (a model).
- **Symptom:** After a restart, an author's own undone erasure made the undo of the insert skip. And the undo deleted a paragraph
  in which a colleague's value was a hidden side.
- **Cause:** `ForeignContent` counted whoever restored characters as their author, and read only the shown text.
- **Fix:** It judges characters by who typed them, and also reads the sides of open conflicts.
- **Test:** `OverriddenEditTest.ownUndoIsNoForeignContentAfterARestart` and `undoneInsertKeepsANodeWithAnotherAuthorsHiddenSide`.
