# A small exchange file needed 256 MB of free space

- **Found by:** an independent tester (a model).
- **Symptom:** With 200 MB free, its edit was merged and its picture refused.
- **Cause:** An imported picture was treated as a background download, which leaves that reserve.
- **Fix:** It is treated as one that a user waits for. The import has checked the space for its whole file.
- **Test:** `testkit/scenarios/record/exchange_import_needs_256_mb.cjs`, on a small file system.
