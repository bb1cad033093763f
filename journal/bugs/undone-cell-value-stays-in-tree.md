# An undone value of a merged cell stays in the tree

- **Found by:** the intention checker (`spans` 7002298).
- **Symptom:** A changes 100 to 511 and undoes it. C sees only the change. Both delete the first column of the cell. The grid
  correctly shows 100, but a second live entry holds 511.
- **Cause:** Product, confirmed by listing the live entries. Each deleter copies the cell, and only the grid omits the outdated
  copy. `MergedCellTest.replacedValueOfACopiedCellLeavesTheTree` has the same cause.
- **Fix:** Partial. Search and replace now skip the omitted copy; JSON Lines and the node requests still have it.
  Removing it from the tree needs one of three things. A repair edit, and moving the entry instead of copying it, each contradict a
  documented table rule. A liveness that depends on the content of siblings would change the resolver and its proofs, and was not built.
  An omitted copy with other content is now a `concurrent_split` conflict, whose dismissal deletes it. The checker no longer exempts replaced
  values: it accepts a value outside the grid only as a hidden side of that open conflict.
- **Test:** `MergedCellTest.valueChangedBeforeOneOfTwoDeletionsIsShownAlone`, `KnownTreeFaultsTest.undoneValueInAConcurrentCellCopyIsListed`.
  `replacedValueOfACopiedCellLeavesTheTree` is expected to fail.
- **Cost:** A conflict where the grid was right without one.
