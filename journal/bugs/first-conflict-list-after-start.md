# The first conflict list after a start searched the whole manual

- **Found by:** an independent tester (a model).
- **Symptom:** After 10,000,000 edits it took 47 s, and releases and exports waited for it. After a heavy shift, an editor's count took 63 s during the heal.
- **Cause:** The index was kept only in memory. A change of an ancestor's title, or a move within it, also repeated every search below it, and a count could not be interrupted.
- **Fix:** The [index is stored](../stored-conflict-index.md), reads are recorded by kind of entry, and a large count yields to a catch-up.
- **Tests:** `StoredConflictIndexTest`, `ConflictIndexPropertiesTest` and `CountScheduleTest`.
