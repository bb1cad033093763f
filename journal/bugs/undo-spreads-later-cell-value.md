# An undo gave a later value to the rows that had left a merged cell

- **Found by:** an independent tester (a model), for an unmerge. The fixer (a model) confirmed it for the redo of a merge, and for the undo of a row's or column's deletion.
- **Symptom:** Ann unmerges "50", Ben changes the first row to 35, and Ann undoes the unmerge. All rows showed 35, with no conflict or notice.
- **Cause:** The undo restored the attributes that name a cell's slots, and knew nothing of the content with which those had left it.
- **Fix:** Each edit that takes slots from a cell, also an undo, ends with a guard that has the hash of the content (`NarrowedCells`). Its undo leaves that table alone, and says so, if the hash differs.
  The edit inserts and removes the guard, so a revert finds it in the history, and no state or composition has it.
- **Wrong guess:** That a row still names its span after it has left it. The checker's new rule found the undo of a first merge, which removes that name.
- **Rejected on paper:** Timestamps would skip the undo after a change that has been undone. A conflict would still print 35 for a row in which nobody saw it.
- **Cost:** The undo is also skipped after a concurrent change, whose author saw all the rows. Edits of earlier releases have no guard.
- **Tests:** `NarrowedCellTest`, and the rule "undo spreads a later value" of the intention checker.
