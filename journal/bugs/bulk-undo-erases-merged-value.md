# A bulk undo erased a merged value from a column

- **Found by:** an independent tester (a model).
- **Symptom:** The revert of a column's deletion was applied although another column had come between those of a merged cell.
- **Cause:** The guard read only the first inverse, so any earlier edit turned it off.
- **Fix:** See [the other fault of that guard](bulk-undo-skips-everything.md).
- **Test:** `BulkRevertPropertiesTest.revertOfAPartDoesNotDependOnOtherParts`.
