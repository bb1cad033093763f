# A redo that raced with a revert erased a merged cell

- **Found by:** an independent tester (a model).
- **Symptom:** The remaining slot of the merged cell "25 Nm" was empty, with no conflict.
- **Cause:** The revert deleted the copy and the redo its source. The restored copy had nothing that its deleter had not seen.
- **Fix:** A redo gives each copy that it restores the witness `keel-extended`, so a concurrent deletion of it is an `edited_while_deleted` conflict, from which it can be restored.
- **Test:** `UncoveredSlotTest.redoOfADeletionDuringItsRevertIsListed`.
- **Later:** [Slot records](../slot-records.md) replaced that witness.
