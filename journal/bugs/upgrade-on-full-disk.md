# An upgrade on a full disk left a directory that neither release opened

- **Found by** an independent tester of the operator's tools (a model).
- **Showed:** with 8 KB free, the new release exited with "nothing changed", and 0.1.0 then refused the directory.
- **Cause:** the migration replaced the manifest before it knew that the checkpoint would fit.
- **Fix:** it writes every replacement first, and renames them only then.
- **Not built:** converting in place. A small file of format 1 is shorter than its successor.
- **Test:** `MigrationTest.fullDiskLeavesEveryFileConvertedOrNone`.
- **Cost:** the migration needs room for both replacements at once.
