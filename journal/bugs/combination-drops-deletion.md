# "Take both changes" restored a deleted word

- **Found by:** an independent tester (a model).
- **Symptom:** The combination had a "not" that one author had deleted, and called it the other's change.
- **Cause:** The space before the range was matched with the one after the deleted words, so the base lacked them.
- **Fix:** A separator beside the range matches the outermost equal one.
- **Test:** `CombinationPropertiesTest.wordsThatOneSideDeletedAreNoInsertionOfTheOther`.
