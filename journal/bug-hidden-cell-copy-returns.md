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
- **Open:** If a deleter changes the value before the two have synchronized, search and JSON Lines have the omitted copy until the
  next change of the cell. If both deleters changed it first, or until a joiner has the memory area, the cell shows both values.
