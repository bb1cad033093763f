# The restored part of an undone split lost a later hull mark

- **Found by:** the intention checker (seed 1108212 of `typed_conditions`).
- **Symptom:** A split is undone, and the paragraph is marked. A request that names the second part splits it off again, and that text lacked the mark, with no conflict.
- **Cause:** Only the redo of a split copied the attributes that had changed since its undo.
- **Fix:** Each request that splits the part off again does so.
- **Test:** `SideRangeSeedsTest.restoredPartOfAnUndoneSplitKeepsALaterMark`.
