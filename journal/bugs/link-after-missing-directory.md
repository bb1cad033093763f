# A backup path entered the data directory through a link

- **Found by:** an independent tester of the fixes (a model).
- **Symptom:** `keel backup --to missing/../link/y`, with a link to the data directory, passed the check and left a directory there.
- **Cause:** `OutputPaths.resolveLinks` resolved no link after the first missing component.
- **Fix:** It resolves each component that exists.
- **Test:** `ArgumentsTest.linkAfterAMissingDirectoryIsResolved`.
