# A release removed its checked state

- **Found by:** an independent tester (a model).
- **Symptom:** Its own retry in flight, and a second release of that state, got `stale_check`.
- **Cause:** The release took ownership of the retained snapshot.
- **Fix:** It gets a copy, and the retry waits for the first request.
- **Test:** `ApprovalDecisionsApiTest.checkListsAWarningThatPrintsNothingAndItsStateServesSeveralReleases`.
