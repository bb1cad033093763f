# A restore's warning named a file that it had deleted

- **Found by:** a restore of a truncated log of 0.2.0.
- **Symptom:** The warning said that the unreadable bytes were kept in a `damaged-` file, which did not exist.
- **Cause:** The repair ran in a temporary directory, of which only the notes were copied.
- **Fix:** The restored directory gets each `damaged-` file that a note names.
- **Test:** `PictureCommandsTest.restoreKeepsTheDamagedFileThatItsWarningNames`.
