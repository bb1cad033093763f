# A restored backup did not count an import as unsent

- **Found by:** an independent delivery tester (a model).
- **Symptom:** After `keel import`, `keel backup` and `keel restore`, the unsent count was 0.
- **Cause:** A copy has another device id, so it counts only the original's sites that `peers` lists. An import does not write that file.
- **Fix:** A backup or restore adds its source's unconfirmed sites to the copy's `peers`, after the commit. A backup that an older release made lacks them.
- **Test:** `UnsentCountTest.restoredBackupCountsOnlyTheUnconfirmedImport`.
