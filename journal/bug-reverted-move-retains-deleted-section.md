# Reverting a move brings a deleted section back

- **Found by:** a model, as a lead that a scenario test confirmed.
- **Symptom:** A step is moved out of a section that a colleague deletes concurrently. After the merge, a revert or undo of the move shows the section as retained, with only that step and no conflict.
- **Cause:** Not investigated.
- **Open.** No fix was attempted.
- **Test:** `KnownRevertFaultsTest.revertOfAMoveRetainsNoDeletedSectionWithoutAConflict`, expected to fail.
