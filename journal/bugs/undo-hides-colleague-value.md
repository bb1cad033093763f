# The undo of a conflict's shown side showed the old value

- **Found by** an independent tester of merges (a model).
- **Showed as** 50 on every peer, with a colleague's 60 only in the listed conflict, after the undo of 75.
- **Cause.** The undo stores the merge and then reverts its splices, so the old text became the shown side. Nothing recorded that 60 was written over that text.
- **Fix.** A hidden side records a hash of its base. `SideReverter` shows the side when an undo of the winner reaches that base, and applies a skipped undo to the
  hidden side that has its text. If both happen concurrently, the merge shows the base (`UndoRecords`).
- **Failed attempts.** Two earlier rules inferred the base from tombstones; the second [chose a withdrawn value](two-undos-show-withdrawn-value.md).
- **Regressions of the fix,** found by the intention checker and an independent tester of merges (a model), and fixed:

| Showed as | Correction |
| --- | --- |
| An undo of the last word withdrew a whole side. | A continued side keeps its first base. |
| An undo withdrew a side that a second author had written too. | Such a side has no base. |
| The undo of later typing showed the hidden side. | The splice must be part of the winner. |
| The undo of a redo showed a side that had been withdrawn since. | It decides anew instead of replaying. |
| A redo reopened a side whose range had grown, so a choice dropped the unit. | That redo is skipped. The tester's script then finds no conflict to resolve; `redoOfAHiddenSideIsSkippedAfterItsRangeHasGrown` stands for it. |
| Two peers each removed the other's copy of a side. | Copies with different bases are not duplicates. |

- **Test.** `UndoneTypingTest`, `ColleagueTextTest.undoOfShownSideShowsTheOtherSide`, and seeds in `IntentionTest`.
- **Cost.** 8 bytes for each side.
- **Limits.** The conflict stays listed, with the old text shown, if it spans paragraphs, was stored by 0.2.0, has `[…]`, or if two authors wrote the hidden side.
  So it does if a third peer stored the merge and the undo was made without the other side.
