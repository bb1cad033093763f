# After an upgrade, `keel verify` called an intact directory corrupt

- **Found by:** an independent tester (a model).
- **Symptom:** "differs from its log at offset 7".
- **Cause:** The log had the header of the earlier release, and its new mirror that of this one. The same comparison in `MirrorState` stopped at the header, and so missed records that only the mirror had.
- **Fix:** `LogMirror.findRecordMismatch` compares from the first record.
- **Test:** `TruncatedBackupTest.logOfAnEarlierReleaseIsComparedWithItsMirrorByRecords`.
