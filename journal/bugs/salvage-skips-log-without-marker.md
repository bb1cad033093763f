# A saved edit waited for received edits that the directory still had

- **Found by:** the simulator, seed 33007875.
- **Symptom:** After an old copy and a flipped bit in the mirror, a saved edit was hidden.
- **Cause:** The old log had the damaged record intact, but the salvage skipped a log with neither a local edit nor a sync marker.
- **Fix:** It also takes a log whose start digest names a version that it holds.
- **Test:** `MixedCopiesTest.damagedRecordOfAMirrorIsTakenFromAnOldLogWithoutASyncMarker`.
