# A column command put a reused row's values under other headings

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** After a column was moved, inserted or deleted in a DITA table with a `conref` row or `thead`, or in the table of its source, the dry torque stood under "Oiled".
- **Cause:** A reused row has the columns of its own table, and DITA matches them by position.
- **Fix:** `SharedRows` finds the other table, and the command is refused with its section's title. Mapping the columns was rejected on paper:
  the XML export keeps the reference, so other tools would still shift the row.
- **Test:** `PageApiTest.columnCommandsAreRefusedInTablesThatShareARow`.
- **Cost and limit:** Such tables keep their columns. A command on a table whose rows have ids reads the whole manual.
  A reference that is added or restored later, or concurrently, gets the source's columns as they are then.
