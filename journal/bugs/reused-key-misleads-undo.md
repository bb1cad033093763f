# An undo mistook a return to a former key for the move that created the key

- **Found by:** an independent tester (a model). It is a regression of [the reuse of former keys](returned-steps-lose-their-order.md).
- **Symptom:** The undo of a chosen move, or of a return to an earlier position, was skipped if an indent had created that position. An undo also applied after a colleague had moved the step on and back.
- **Cause:** Two checks identified a move by its key alone: whether it kept the document order, and whether someone has moved the node since.
- **Fix:** A move counts as an indent for its undo and redo only if a crossing also starts at its origin. An undo is skipped if another position lies between its author's target and a colleague's target with the same key. A colleague's undo removes that position, so it does not count.
- **Still open:** Another tester (a model) showed the opposite case. A return that only outdented a step did not count as an outdent, since the first crossing at its key had started there; so its undo passes a colleague's new step silently. It has an expected failure.
  An attempt counted any crossing that ends at the key. That skipped one author's own undos (`OverriddenEditTest`, `UndoPropertiesTest`), and was withdrawn. A fix must identify the crossing of the undone edit itself.
- **Not changed:** If the author's target has been pruned, the key alone decides, and the undo applies. An undo of a return is still skipped if both ends belong to earlier indents of that step.
- **Test:** `ReturnedRunPropertiesTest`: `choiceOfAnIndentCanBeUndone`, `undoOfAReturnThatOutdentedAStepPassesNoOtherStep`, `returnToAnIndentCanBeUndoneAndRedone`, `undoIsSkippedAfterAColleaguesReturnButNotAfterTheirUndo`.
