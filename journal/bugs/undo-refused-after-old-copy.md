# An undo was refused after an old copy was put over the directory

- **Found by:** the simulator, seeds 20057072 and 20030503.
- **Symptom:** A retry acknowledged an edit, whose undo then failed with `unknown_edit`.
- **Causes:** The salvage kept an edit without a sync marker, but dropped its reply and so its inverses. And an edit that returns from another peer has no inverses.
- **Fix:** The salvage drops only the key. If the inverses of a keyed edit of this device are lost, `UndoPlanner` computes them from the history, as a revert does. That also covers a damaged reply table.
- **Tests:** `MixedCopiesTest.salvagedEditWithoutASyncMarkerKeepsItsInverses` and `editThatReturnsToAnOldCopyIsUndoneOnce`. With a complete history, the simulator now undoes any keyed edit of the device.
- **Limit:** Without both the inverses and the history, nothing says what the edit replaced, and the undo is refused.
