# A step that was moved to another parent left a reused range silently

- **Found by:** a developer (a model), from the code.
- **Symptom:** A task reuses Stop, Lock and Vent by `conrefend`. Ben moves Lock into another list. The task lacked that step, with no note.
- **Cause:** The range is the siblings between two ids, and the page of the source does not show that a step is reused.
- **Options:** Printing the step would keep it for good, also where its removal was meant. A conflict would need the core to resolve DITA references.
  Quoting the step in a note could recurse through its own references, or flatten an exponent.
- **Fix:** The reuse begins with `[moved out of the reused range: 1 item]`, for an element that was imported between the ends, or a part of one. The note ends if the mover sets `conrefend` again in the same run of Keel.
- **Wrong guess:** Any later timestamp of `conrefend` counted as having seen the move. An independent tester (a model) showed that an offline reuse then had no note.
- **Limits:** The state does not say whether the mover and the author of the reference saw each other, so the note also appears if they did. A step that was added after the import has no note, and DITA XML has only the reference.
- **Test:** `SplitReuseTest.itemOrPartThatLeavesTheParentOfItsRangeIsNoted`.
