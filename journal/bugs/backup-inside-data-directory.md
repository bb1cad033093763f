# A release deleted a backup

- **Found by:** an independent tester of the operator's tools (a model), as a lead; then reproduced on real processes.
- **Symptom:** `keel backup --to DIR/states` succeeded, and the next release deleted its files.
- **Cause:** The target only had to be new or empty, and the state cache deletes every file that it does not use.
- **Fix:** `backup` and `restore` refuse a target inside their source. They and `export-pictures` refuse the cache of any data directory.
- **Test:** `ArgumentsTest.outputInsideADataDirectoryIsRefused`.
- **Cost:** A script that backs up to a subdirectory of the data directory needs another target.
