# On Windows, a replaced `lock` file was not noticed

- **Found by:** an independent reviewer of the code (a model).
- **Symptom:** By reading: a second peer could lock the new file and serve the same directory.
- **Cause:** `DirectoryLock.renew` compared file keys, which are null there.
- **Fix:** Without a file key it opens and locks the name again. The JDK's `OverlappingFileLockException` then shows that it is
  the same file.
- **Test:** `DirectoryLockTest`.
- **Cost and limits:** Windows has not been run.
