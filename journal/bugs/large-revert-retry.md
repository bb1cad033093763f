# The retry of a large revert listed no skipped nodes

- **Found by:** an independent tester of the HTTP API (a model).
- **Symptom:** After a restart, the same key gave the same edit with `skipped: []`.
- **Cause:** `skipped` is stored with the inverses, and `ReplyIndex` dropped inverses over 1 MiB. That also ended the undo of such
  an edit.
- **Fix:** The limit is removed.
- **Test:** `RepeatedRequestTest.largeRevertListsItsSkippedNodesAfterARestart`.
- **Cost and limits:** The inverses of a large edit with a key stay on disk for two days.
