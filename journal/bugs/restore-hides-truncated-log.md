# A restore hid that the backup's log was truncated

- **Found by** an independent delivery tester (a model), whose script damages each file of a backup in four ways.
- **Showed as** `keel restore` of a 0.2.0 backup with half of its log: exit status 0, no warning, and edits missing.
- **Cause.** The copy takes the valid prefix of each log, because a running peer may be writing the rest. A backup has no write in progress, and one of format 1 or 2 has no mirror.
- **Fix.** A restore treats data after the last valid record as damage. Its repair keeps the intact edits, and prints that the last ones may be lost.
- **Test.** `BackupTest.restoreReportsATruncatedLogWithoutAMirror`.
- **What cannot be fixed.** The missing bytes are in no other file. A log that is cut between two records is itself a valid log, and those formats store no length.
