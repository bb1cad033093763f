# The merge of a marked paragraph was cubic in its authors

- **Found by:** an independent tester (a model).
- **Symptom:** A page with the marks of 152 offline authors took 12 CPU seconds.
- **Cause:** For each branch and each mark, the merge scanned all cells, and compared each restored mark with all others.
- **Fix:** A hunk indexes its cells and changes once (`CellIndex`, `BranchCells`), and a family its mark entries (`FamilyMarks`).
- **Test:** `ContendedCostTest`: `MARKS_OF_MANY_HEADS` and `TEXT_OF_MANY_HEADS`.
