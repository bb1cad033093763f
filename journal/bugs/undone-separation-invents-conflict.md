# The undo of a separation listed a number that nobody wrote

- **Found by:** an independent tester (a model).
- **Symptom:** One author deleted 12 and joined two paragraphs, restored the second, and undid that. A conflict had the side 1250.
- **Cause:** The undo resumed the former join, which merges as concurrent with all later changes, even those of its own edit.
- **Fix:** The undo or revert of a joined node's restore is a new join, guarded by the words at the break.
- **Test:** `PartialUndoTest.undoOfASeparationListsNoConflict`.
