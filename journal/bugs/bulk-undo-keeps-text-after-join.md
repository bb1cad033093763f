# A join that stayed cancelled a bulk undo in other chapters

- **Found by:** an independent tester (a model).
- **Symptom:** Values that only the reverted author had changed stayed, and were not listed.
- **Cause:** `TextReverter` had one list of reverted steps and one skipped range for the whole manual. An edit elsewhere also interrupted a series of keystrokes in that list.
- **Fix:** It keeps that state for each text, and reports each paragraph whose steps it repeats.
- **Test:** `BulkRevertPropertiesTest.revertOfAPartDoesNotDependOnOtherParts`.
