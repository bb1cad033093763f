# A revert missed the copy of a merged cell

- **Found by:** an independent tester (a model), as a lead.
- **Symptom:** Replace changed 50 to 60 in a merged cell, whose first row was then deleted. The revert left 60, and skipped nothing.
- **Cause:** That deletion copies the cell. The revert changed only the deleted original.
- **Fix:** A revert also changes a text that the copy still has. For any other change, and for an undo, the copy is listed as
  `skipped` (`CopiedCellReverter`).
- **Failed first:** Changing the copy in an undo too. A redo then wrote a value over the one that a concurrent deleter had seen
  (`tables` seed 10489), and 20 of 60,000 histories broke a rule for undos.
- **Test:** `CopiedCellRevertTest`.
- **Cost:** A revert in a deleted cell reads the cell's row group once.
