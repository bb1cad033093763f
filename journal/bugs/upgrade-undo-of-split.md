# Reverting a section split of 0.1.0 reordered steps

- **Found by** an independent tester of the operator's tools (a model).
- **Showed:** reverting a deletion and a split gave the steps 1, 3, 2.
- **Cause:** the boundary of such a split is permanent. The revert moved only the visible children, so a step that returned later was in the deleted half.
- **Fix:** the revert maps keys in order, as the undo of 0.1.0 did, and a returning node follows that map.
- **Test:** `FormatOneEditsTest.revertOfASectionSplitAndAnEarlierEditGivesTheOriginalOrder`.
- **Cost:** the revert is skipped if another half lies between the two.
