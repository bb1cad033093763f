# Reverting a move brought a deleted section back, with no conflict

- **Found by:** a model, as a lead that a scenario test confirmed.
- **Symptom:** A step is moved out of a section that a colleague deletes concurrently. After the merge, a revert or undo of the move showed the section as retained, with only that step and no conflict.
- **Cause:** The undo keeps the step by restoring it, and a restore under a deleted parent counts as its author's choice.
- **Fix:** A restore that only an undo has made is listed as `moved_while_deleted`. Skipping the undo would leave no way to return the step.
- **Test:** `RetainedSectionTest.undoneMoveOutOfADeletedSectionIsListed`.
