# A column command put a reused row's values under other headings

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** After a column was moved, inserted or deleted in a DITA table with a `conref` row or `thead`, or in the table of its source, the dry torque stood under "Oiled".
- **Cause:** A reused row has the columns of its own table, and DITA matches them by position.
- **Fix:** `SharedRows` finds the other table, and the command is refused with its section's title. Mapping the columns was rejected on paper:
  the XML export keeps the reference, so other tools would still shift the row.
- **Test:** `PageApiTest.columnCommandsAreRefusedInTablesThatShareARow`.
- **Cost and limit:** Such tables keep their columns. A command on a table whose rows have ids reads the whole manual.
- **Later:** A reference that was restored after a column command had the wrong headings. Refusing the command would block it for good, and refusing the
  restore would break P4. The command now marks the deleted references, which are conflicts once they are visible. If rows have ids, it reads the memory area too.
  `reusedRowThatIsRestoredAfterAColumnCommandIsListed` replaces a test that expected one of those refusals, and also changes the source table.
- **Open:** A reference that is inserted concurrently is not listed (`reusedRowThatIsInsertedDuringAColumnCommandIsListed`). It would have to record the columns of both tables,
  but an insert or import does not resolve references, and `core` cannot. Nothing was built.
