# The revert of an insert ignored a later move, split or erasure

- **Found by:** an independent API tester (a model).
- **Symptom:** It deleted a section that a colleague had moved or corrected, or only the first half of a split one, and listed
  nothing as skipped.
- **Cause:** `ForeignContent` looked only at added content.
- **Fix:** For an insert it also checks the position of the root, visible parts and tombstones of the inserted text.
- **Test:** `RevertTest.keepsAnInsertedNodeThatAnotherAuthorHasMovedSplitOrShortened`.
- **Cost and remainder:** The deletion of a child by someone else does not keep the node.
