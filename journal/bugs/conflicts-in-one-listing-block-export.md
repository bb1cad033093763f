# 8,000 conflicts in one listing blocked the export

- **Found by:** an independent tester of the guards (a model).
- **Symptom:** `keel export` got nothing for 60 s.
- **Cause:** The node's record was decoded for each side, and each conflict's id was compared with all earlier ones.
- **Fix:** The decoded node is reused, and a map counts the ids.
- **Test:** `ConnectedTextsTest.manyConflictsInOneNodeReadItOnce`.
