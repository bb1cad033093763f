# A bulk undo listed another paragraph than the one that kept a value

- **Found by:** an independent tester (a model).
- **Symptom:** It skipped a change in a joined paragraph and then separated that. `skipped` named the first half.
- **Cause:** The paragraph was looked up when the step was skipped.
- **Fix:** It is looked up after the last step of the request.
- **Test:** `BulkRevertPropertiesTest.skippedNamesEachParagraphThatKeepsARevertedKey`.
