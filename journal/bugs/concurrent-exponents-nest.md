# Two exponents in one number combined

- **Found by:** an independent tester (a model).
- **Symptom:** One author raised "-12" of "10-12" and another "12", which gave a power of a power with no conflict.
- **Cause:** Each mark was merged alone, and conflicted only with changed characters.
- **Fix:** If authors have changed different marks on the numbers of one sentence, the latest one's marks are shown and the others are sides. A choice removes a mark inside a wider one.
- **Test:** `ConcurrentExponentTest.mergeShowsOneAuthorsMarksAndAChoiceGivesTheOthers`.
