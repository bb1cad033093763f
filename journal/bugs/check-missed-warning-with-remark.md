# The check missed a warning that held only a remark

- **Found by:** an independent tester (a model).
- **Symptom:** The export printed "Warning" without text.
- **Cause:** Text that is not printed counted as content.
- **Fix:** Only printed descendants count.
- **Test:** `ApprovalDecisionsApiTest.checkListsAWarningThatPrintsNothingAndItsStateServesSeveralReleases`.
