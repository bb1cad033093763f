# The undo of a split erased or extended a hull mark

- **Found by:** an independent tester (a model).
- **Symptom:** A colleague's mark on one part was gone, or covered both parts.
- **Cause:** The undo read only the values of the second part, and where those refused it, it joined the parts instead.
- **Fix:** Both ways are skipped if an attribute has been changed on only one part, or another author has named the second. A change of a condition copies the boundaries of its node, so a concurrent undo leaves the split.
- **Test:** `ConditionTest.splitStaysIfOnePartIsMarkedBeforeOrDuringItsUndo`.
