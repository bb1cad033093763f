# A redo overrode its author's later move

- **Found by:** the intention checker (`nesting`).
- **Symptom:** Indent a step, undo that, move the step, and redo the indent: the step left its new position. A redo could also leave a
  crossing move rejected, move the substeps of a join that it skipped, or restore the copy of a merged cell beside a row that it kept.
- **Cause:** Any own placement counted as a key that a split had renewed. A redo retired the move that its undo had got rejected.
  The steps of one redo were skipped one by one.
- **Fix:** A renewed key must be at the same index. An undo or redo retires no rejection that it caused. A skipped join returns its
  substeps, and the redo of a deletion with a copy applies whole or not at all. The redo of an insert marks its successor again.
- **Test:** `SubstepTest.redoOfAnIndentLeavesALaterMove` and `skippedRedoOfAJoinMovesNoSubstep`; the `redo` tests of `KnownTreeFaultsTest`.
