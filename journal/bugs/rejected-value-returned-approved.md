# A rejected value returned as approved

- **Found by:** an independent tester (a model).
- **Symptom:** 95 Nm was approved and rejected concurrently. After the approved correction was reverted, it printed as approved.
- **Cause:** Any later approval ended the rejection, which was all that blocked the concurrent one.
- **Fix:** An approval counts only if it supersedes, directly or not, every rejection of its content. Stored decisions have those links already.
- **Test:** `ApprovalDecisionsApiTest.concurrentRejectionOutlastsTheApprovalOfACorrection`.
