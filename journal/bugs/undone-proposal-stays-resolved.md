# A thread stayed resolved after its proposal was undone

- **Found by:** an independent tester (a model).
- **Symptom:** The old value was back, and the release check omitted the comment.
- **Cause:** An undo does not revert an annotation.
- **Fix:** The resolution of an application does not count while the quoted characters are back.
- **Test:** `CommentsApiTest.undoOfAnAppliedProposalReopensItsThreadUntilTheRedo`.
