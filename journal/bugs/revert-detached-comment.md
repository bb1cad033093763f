# The revert of a paragraph detached comments on unchanged sentences

- **Found by:** an independent tester (a model).
- **Symptom:** The thread had an empty range, and its proposal was not applicable.
- **Cause:** One splice replaced everything from the first difference to the last.
- **Fix:** Sentences that both versions have are kept. Words between two changes in one sentence are still replaced.
- **Test:** `CommentsApiTest.revertOfTheSentencesAroundAProposalKeepsItApplicable`.
