# The rest of a number combined with a colleague's insertion

- **Found by:** an independent tester (a model).
- **Symptom:** "Torque the M6 casing bolts to 120 Nm.", which nobody wrote, with no conflict.
- **Cause:** Live typing was exempt from the sentence rule if all but one author continued a word, whatever that one did.
- **Fix:** It is exempt only if no author inserts or removes whole words. In the conflict, the version with the longer number is shown.
- **Test:** `SentenceMergeTest.restOfANumberConflictsWithFinishedWordsAndIsShown`.
