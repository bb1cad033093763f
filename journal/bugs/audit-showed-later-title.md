# The audit showed an approval under a later title

- **Found by:** an independent tester (a model).
- **Symptom:** A valid signature stood beside a title that an author wrote afterwards.
- **Cause:** The title came from the present state.
- **Fix:** A decision signs its title. Older ones have `isTitleSigned` false.
- **Test:** `ApprovalDecisionsApiTest.selfApprovalIsLabelledAfterOthersTypingAndASecondApproval`.
