# A bulk undo that started with a column deletion reverted nothing

- **Found by:** an independent tester (a model).
- **Symptom:** Only the table was listed as skipped, while a deleted chapter and changed values stayed.
- **Cause:** The guards for merged cells were written for one table command, and got the inverses of all edits. They paired unrelated inverses, and dropped the whole list.
- **Fix:** A revert names the inverses of each edit. The guards run when their edit is reached, for each table, and skip only that edit's changes of that table.
- **Test:** `BulkRevertPropertiesTest.revertOfAPartDoesNotDependOnOtherParts` and `revertOfTheOnlyAuthorRestoresEachPart`.
