# `keel verify` accepted a backup with 22 of 100 edits

- **Found by:** an independent tester (a model).
- **Symptom:** With its log and mirror cut short, the backup was "valid", and its export lacked most steps.
- **Cause:** An invalid tail counts as a write in progress, and a cut between two records leaves no trace.
- **Fix:** The name of an empty file records the number of counters. `verify`, `export` and `backup` refuse a backup with fewer, and `restore` and a start write a note. For older backups, `verify` warns about a lasting invalid tail.
- **Test:** `TruncatedBackupTest.everyTruncationOfALogAndItsMirrorIsReported`.
