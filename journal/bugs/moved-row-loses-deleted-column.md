# A row that moved to another table lost the value of a concurrently deleted column

- **Found by:** an independent tester (a model).
- **Symptom:** The row "M10, 50, 60" arrived as "M10, , 60" in a table that still had that column, with no conflict.
- **Cause:** A column's deletion deletes each entry, and only the row had been moved.
- **Fix:** The move also gives each entry with content a target at its own position, so the rule for moved nodes keeps it and lists `moved_while_deleted`. At first an undo left those targets, which was [a new bug](undone-row-move-cancels-deletion.md).
- **Cost:** One target for each value that changes its table.
- **Test:** `RowMoveTest.rowTakesTheValueOfADeletedColumnToAnotherTable`.
