# A restore refused a backup with one flipped bit

- **Found by:** an independent operator tester (a model), on real peers.
- **Symptom:** `keel restore` failed, although the backup had an intact second copy. By the code, it could also fail after its commit.
- **Cause:** It never ran a repair, and wrote `peers` and `states/` last.
- **Fix:** It repairs a temporary copy, and leaves out damaged pictures. Every file precedes the commit.
- **Test:** `PictureCommandsTest.restoreRepairsADamagedBackupAndOmitsItsDamagedPicture`.
- **Regressions:** An independent delivery tester (a model) found two. Salvaged edits were not exported before the first start, so the copy is now opened once (`restoreAppliesTheEditsThatItsRepairHasSalvaged`). A first attempt left `states/`, so pictures are now copied first.
- **Cost and remainder:** Twice the space. `keel backup` still refuses a damaged source.
