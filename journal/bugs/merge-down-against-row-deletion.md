# Merging a cell down during the deletion of its row lost the value

- **Found by:** an independent tester (a model).
- **Symptom:** The next row had no size, with no conflict.
- **Cause:** The deleter saw no merged cell and made no copy, and the merge wrote only layout attributes, which are no late edit.
- **Fix:** A resize that first extends a cell beyond its row or column writes the witness `keel-extended`, which makes the deletion an `edited_while_deleted` conflict.
- **Test:** `UncoveredSlotTest.mergeDuringTheDeletionOfItsFirstRowOrColumnIsListed`.
- **Later:** [Slot records](../slot-records.md) replaced that witness.
