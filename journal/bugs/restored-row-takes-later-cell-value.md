# A restored row took a value that its merged cell got after the deletion

- **Found by:** an independent tester (a model).
- **Symptom:** "50" spans three rows. The last is deleted, the value becomes 35, and the row is restored. It shows 35, which nobody saw there, with no conflict. One peer suffices.
- **Cause:** By reading: the guard of [`NarrowedCells`](undo-spreads-later-cell-value.md) is in the deleting edit, which only an undo or a revert reads.
- **Fix:** The deletion leaves the hash of the value in a [slot record](../slot-records.md) of the row. If the restored row shows another, a conflict names it.
- **Test:** `NarrowedCellTest.restoredRowTakesNoLaterValueSilently`, `SlotPropertiesTest`.
