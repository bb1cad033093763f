# A restore marked every unread change as read

- **Found by** an independent tester of the operator's tools (a model).
- **Cause:** a backup omitted `read-marks`.
- **Fix:** it has the file.
- **Test:** `ChangeListingApiTest.restoredBackupKeepsUnreadChanges`.
