# The old value of a merged cell returned

- **Found by:** an independent tester of the merge rules (a model). The intention checker had the same fault at `tables` seed
  150650.
- **Symptom:** Two peers deleted the first row of a merged cell. Changing 50 to 55 then showed both.
- **Cause:** Each deleter's copy was hidden only while it equalled the other in content and layout.
- **Fix:** A copy stores the hash of its content. An unchanged copy is omitted beside any other copy of that content, and the next
  change of the cell deletes it (`EntryCopies`, `ImpliedChanges`).
- **Test:** `MergedCellTest.valueOfACellThatTwoDeletersCopiedIsReplacedOnce`, and that seed. The rule "value outside the grid" now
  exempts one case, the old value in a copy when an author has replaced it: the grid must not show that. The new workload `spans`
  looks for doubled values within a cell only, because two deletions and an undo can divide a long span into two cells with the
  right value (8 of 10,000 histories).
- **Later:** Search and replace skip an omitted copy, and copies that were changed differently are a `concurrent_split` (`RowCopies`;
  `KnownMergeFaultsTest`). Deleting the column of the shown copy revealed one in another deleted column (`spans` 8102078); it now deletes both.
- **Open:** [The tree keeps the omitted copy](undone-cell-value-stays-in-tree.md). Until a joiner has the memory area, its cell can show both values.
