# The status of a stopped peer showed no unsent edits

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** The check before a release passed for a stopped laptop with the only copy of its work.
- **Cause:** Only a running replicator counted them. The repair notes were missing too.
- **Fix:** The command counts with the same class as a start, `UnconfirmedRanges`, and lists the notes.
- **Test:** `UnsentCountTest`.
