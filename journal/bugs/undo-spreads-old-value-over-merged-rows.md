# An undo gave a cell's old value to rows that were merged with the new one

- **Found by:** an independent tester (a model).
- **Symptom:** Ann changes 25 to 80, Ben merges the cell down, and Ann presses Ctrl+Z. Both rows show 25, with no conflict or notice. A revert does the same.
- **Cause:** An undo wrote the [slot record](../slot-records.md) of a typist who has seen all slots of the cell. The oracle of `SlotPropertiesTest` made the same assumption.
- **Fix:** The entry's record is now among the inverses of its edit, and a revert reads it from the edit. An undo chooses only the slots that each undone edit had chosen (`SeenSlots`), so the others are listed. The redo closes that conflict.
- **Not chosen:** Comparing only the hashes in the state. It cannot tell this undo from the redo of a value that was typed after the merge.
- **Not changed:** History's "Restore this version" is a new value that its user chooses for the cell as it is shown, like typing.
- **Test:** `UnseenMergeTest.undoneValueConflictsExactlyIfTheCellHasGrown`, and the stricter oracle of `SlotPropertiesTest`.
