# An undone change revived a removed attribute

- **Found by:** an independent tester of the merge rules (a model).
- **Symptom:** A changed an attribute and undid that. B concurrently changed it and then removed it. The first value was back.
- **Cause:** A removal retracted only the last value.
- **Fix:** A change of an attribute also retracts the value that it replaces, and the change's undo removes that retraction.
- **Test:** `OverriddenEditTest.undoneChangeDoesNotReviveAChangedAndRemovedAttribute`;
  `undosOfAllChangesOfAnAttributeGiveItsFirstValue` guards the reverse.
- **Cost and limits:** One retraction for each change, at most 16 for a node.
