# Archive damage failed a stopped peer's status

- **Found by:** an independent delivery tester (a model).
- **Symptom:** After one flipped bit, `keel status` exited with 1.
- **Cause:** Counting the unsent edits reads the archive, and did not handle `StorageException`.
- **Fix:** Each unread range counts as one edit, as in a running peer. The count may then be too low, but not 0.
- **Test:** `UnsentCountTest.damagedFileNeitherEndsTheStartNorHidesAnEdit`.
