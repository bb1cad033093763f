# The undo of a mark missed a part that was split off later

- **Found by:** an independent tester (a model), and the intention checker.
- **Symptom:** Ann marks a paragraph, presses Enter in it and undoes the mark. The second part kept the mark, with a needless conflict. If the split was undone concurrently, its words lost the mark although nobody had removed it from them, which the checker excused.
- **Cause:** A split copies the attributes, and the undo knew only the node that the mark had named.
- **Fix:** An undo or revert also gives its result to the parts that have the attribute only through the undone change. The checker's excuse is gone. A concurrent part is still a conflict.
- **A regression,** found by an independent tester (a model): the first fix also marked a part that a colleague had written or moved. Such a part keeps its value, as a conflict.
- **Tests:** `AttributeSplitTest.undoLeavesAndListsAPartThatAColleagueHasWrittenInOrMoved`, `AttributeSplitTest.undoOrRevertAlsoAppliesToLaterParts`, and seed 91002269 in `SideRangeSeedsTest`.
