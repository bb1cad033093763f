# An approval ended a rejection that its signer never saw

- **Found by:** an independent tester (a model).
- **Symptom:** A rejection or withdrawal that arrived during the review vanished.
- **Cause:** The hash of a review did not cover the decisions.
- **Fix:** It covers the open rejections and withdrawals, and the review lists them for each section.
- **Test:** `ApprovalDecisionsApiTest.approvalIsRefusedAfterAnUnseenRejectionAndShowsASeenOne`.
