# After a backup's manifest was copied over a peer, a retry applied twice

- **Found by:** an independent tester (a model).
- **Symptom:** The step was inserted twice with no conflict, and an own edit could not be undone.
- **Cause:** The device id salts the hashes of keys and inverses, and the backup has another one.
- **Fix:** The marker files of the earlier ids (`DeviceIds`) give the other salts, and their edits count as own.
- **Test:** `DeviceIdChangeTest.keysAndUndoSurviveTheFilesOfABackup`.
- **Cost:** One more lookup for each new key and earlier id.
