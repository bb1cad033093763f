# On Windows, a program that held one new table blocked all saves

- **Found by:** an independent reviewer of the code (a model).
- **Symptom:** On a disk that refuses to write one closed table for 290 s, a save waited 90 s.
- **Cause:** `WindowsDisk.syncDirectory` reopened each new name for writing, retried for 30 s under its lock, and tried that name
  again in every later call.
- **Fix:** A new file is flushed through its own handle before that closes, and a renamed file through a handle from before the
  rename. `syncDirectory` never waits for another program; it leaves a held mirror to a later call.
- **Test:** `WindowsTest.scannerThatHoldsNewFilesDelaysNoDirectorySync`.
- **Cost and limits:** Windows has not been run.
