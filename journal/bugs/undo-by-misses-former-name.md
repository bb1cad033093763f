# `keel undo --by` missed a person's edits from before a change of name

- **Found by:** an independent tester (a model).
- **Symptom:** Those edits stayed, and nothing was skipped.
- **Cause:** The filter compared only the name that is stored in the edit.
- **Fix:** It also compares the present name of the person whom the edit's key verifies.
- **Test:** `PeopleTest.presentNameMatchesOnlyTheVerifiedEditsOfAFormerOne`.
