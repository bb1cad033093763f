# The undo of a column's or row's deletion took a merged value from a cell

- **Found by:** an independent tester of the merge rules (a model).
- **Symptom:** The undo raced with an insert or move beside the cell, or with the deletion of its first column. A column then had no value, and no conflict was listed.
- **Cause:** Neither command wrote to the entry that the other deleted.
- **Fix:** Both now leave an attribute there (`SpanWitnesses`). The deleted entry is listed as `edited_while_deleted`; the slot stays empty until someone acts on that.
- **Test:** `MergedCellTest.undoneDeletionThatLeavesASlotWithoutItsValueIsListed`.
- **Cost:** The conflict is also listed in some races after which every slot has its value.
