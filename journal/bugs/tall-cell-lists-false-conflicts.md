# A cell of over 130 rows gave the merged cells beside it false conflicts

- **Found by:** an independent tester (a model).
- **Symptom:** A table of 300 rows had one cell over all rows beside two-row cells. One edit by the only author listed 170 `concurrent_split` conflicts.
- **Cause:** `SlotConflicts` lays out at most 128 rows above a cell. Without the tall cell, the entries that count their column were one column too far left.
- **Fix:** The [slot records](../slot-records.md) of each row that is read say which columns an omitted entry covers, and the layout skips those. Reading up to the tall cell instead would take quadratic time.
  The check no longer reads 64 rows upwards for a cell that starts above those, which took 10 s for a listing of 3,000 rows.
- **Test:** `TallCellTest`, and `SlotCostTest`.
