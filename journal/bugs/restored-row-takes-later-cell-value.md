# A restored row takes a value that its merged cell got after the deletion (open)

- **Found by:** an independent tester (a model).
- **Symptom:** "50" spans three rows. The last is deleted, the value becomes 35, and the row is restored. It shows 35, which nobody saw there, with no conflict. One peer suffices.
- **Cause:** By reading: the guard of [`NarrowedCells`](undo-spreads-later-cell-value.md) is in the deleting edit, which only an undo or a revert reads.
- **Fix:** None was tried. A restore needs the hash of the former content in the state.
- **Test:** `NarrowedCellTest.restoredRowTakesNoLaterValueSilently`, expected to fail.
