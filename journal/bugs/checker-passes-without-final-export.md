# The fault checker called P1 "ok" without a final export

- **Found by:** an independent tester (a model), in two fault runs on 150 peers.
- **Symptom:** The final export timed out, and the report still had "ok" beside "no acknowledged edit is lost".
- **Cause:** Any check counted, also one of a peer's own edits in an export from the middle of the run.
- **Fix:** Without an export of a healed peer after the last edit, each rule that needs one is `OPEN`, and the run fails.
- **Test:** `HistoryCheckerTest.runWithoutAFinalExportDoesNotPass`.
