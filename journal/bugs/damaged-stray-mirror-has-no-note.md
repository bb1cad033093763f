# A damaged mirror whose log was overwritten lost an edit without a note

- **Found by:** the simulator, seed 31004754.
- **Symptom:** `repairs.txt` said only that the edits of both copies were kept.
- **Cause:** The salvage of a mixed directory skipped invalid records silently.
- **Fix:** It keeps a copy of the mirror and writes the note of an unconfirmed tail, unless the log has that record.
- **Test:** `MixedCopiesTest.damagedRecordOfAMirrorWhoseLogIsOverwrittenIsReported`.
