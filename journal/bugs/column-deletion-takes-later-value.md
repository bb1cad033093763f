# A value saved during a column deletion vanished

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** A cell of a long table was filled 50 ms after `deleteColumn` began on the same peer. The value went to the memory
  area with no conflict.
- **Cause:** The command is planned from one snapshot, but each of its edits counted as having seen the current state.
- **Fix:** An edit whose deleted content has changed since the snapshot names the snapshot's version as its base, so the value is
  listed as `edited_while_deleted`.
- **Test:** `TableTest.valueSavedWhileItsColumnIsBeingDeletedIsAConflict`.
