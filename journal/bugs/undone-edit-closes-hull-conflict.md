# An edit and its undo close a conflict of hull marks (open)

- **Found by:** an independent tester (a model).
- **Symptom:** Words have an open `concurrent_condition`. Someone deletes or moves their paragraph, erases them or marks their chapter, and undoes that. The conflict stays closed, and the other hulls lack the words.
- **Cause:** `ConditionRecorder` compares states, so an undo writes a new witness, and does not take back that of its edit.
- **Fix:** None was tried. An undo would have to restore the records that its edit replaced, and restored words would need those of their former copies.
- **Test:** `TypingConditionTest.undoneEditLeavesTheConflictOpen` is expected to fail.
