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
- **Concurrent insertion:** A column command is refused beside a visible reference, so any column change in the reference's own table has not seen it, and is a conflict.
  `core` cannot resolve the source. A note on the row was built first, but could never be dismissed. `POST /edits` now resolves an inserted reference on a worker, and stores
  `keel-source-table`. The note remains for a reference without the right table: one of an earlier release, or one whose `conref` or key was changed later.
  Listing the changed tables on the root by XML id was rejected on paper, as ids repeat across topics.
- **Tests:** `PageApiTest.reusedRowThatIsInsertedDuringAColumnCommand…`, and `SourceScopeTest.reusedRowStatesThatTheColumnsOfItsSourceWereChanged`.
- **Cost:** Such an insert reads the whole manual. A column change that its author had seen is listed too.
