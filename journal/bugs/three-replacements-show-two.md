# Three replacements of one word showed two of them

- **Found by** the intention checker (`quantities` 1624, 1850).
- **Symptom.** Three authors replaced one word, and the merge showed two of the new words side by side.
- **Cause.** Both had seen the third author remove the old word, so it was not in their base, and their replacements counted as insertions.
- **Fix.** `InsertionMerger` does not combine the words of two authors who each removed the same word.
- **Test.** `KnownTextFaultsTest.replacementsOfOneWordByThreeAuthorsShowOne`.
