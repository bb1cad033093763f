# Deleting a column beside merged cells took quadratic time

- **Found by:** an independent tester (a model).
- **Symptom:** `deleteColumn` took 47 s of CPU time in a table of 3,000 rows with two-row cells.
- **Cause:** A peer saves the pins of a command as many small edits. `SlotRecorder` compared the grids before and after each of them, and so read the table twice for each.
- **Fix:** An edit that has only pins changes no slot, and is not compared. The command that follows writes the [slot records](../slot-records.md).
  For 400 and 1,600 rows, the method calls fell from 57 and 939 million to 3.9 and 15.2 million.
- **Test:** `SlotCostTest.workBesideATallCellIsLinear`.
