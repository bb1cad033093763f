# Restoring a substep separated its joined step

- **Found by:** an independent tester (a model).
- **Symptom:** The step was separate again and shown as incomplete, with no conflict.
- **Cause:** Only the undo of a deletion moved the node to the paragraph that its parent had been joined to.
- **Fix:** A restore and the undo of a join do so too.
- **Test:** `SubstepTest.restoredOrSeparatedSubstepLeavesTheLaterJoinOfItsStep`.
