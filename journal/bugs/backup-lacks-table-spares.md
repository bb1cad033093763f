# One damaged block made a new laptop's backup unrestorable

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** `keel restore` refused a backup with a history gap after one block of its table was zeroed, although an unsent edit was intact in its log.
- **Cause:** No replay can rebuild such a table, and a backup omitted the spares.
- **Fix:** A backup with such a gap gets spares of its own, from its verified tables.
- **Test:** `TableSpareTest.backupHasSparesAndAStartWritesMissingOnes`.
- **Cost:** The tables of such a backup take twice the space, if the target has it.
