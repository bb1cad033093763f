# The revert of an insert deleted a node that a colleague had formatted

- **Found by:** a developer (a model), by reading.
- **Symptom:** After a colleague had corrected 104 to 10⁴, the revert deleted the node and listed nothing as skipped.
- **Cause:** `ForeignContent` ignored marks.
- **Fix:** Another author's mark keeps the node.
- **Test:** `RevertTest.keepsAnInsertedNodeThatAnotherAuthorHasFormatted`.
