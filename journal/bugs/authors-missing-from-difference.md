# Authors were missing from differences, comments and the self-approval label

- **Found by:** an independent tester (a model).
- **Symptom:** Text was credited to whoever typed next on that computer. A revert, a move or a changed key had no author. A second approval dropped the label. A comment from a peer without history concerned nobody.
- **Cause:** Only the newest id of each run of the node itself was looked up, and only once.
- **Fix:** `ContentIds` gives ranges and restored copies. A line includes the sources of its keys and inline reuse, and falls back on its ancestors. A repeated approval keeps its label. A comment stores the ids that it could not resolve.
- **Test:** `ApprovalDecisionsApiTest.selfApprovalIsLabelledAfterOthersTypingAndASecondApproval` and `differenceNamesEachMovedStepAndItsMover`; `EditAuthorsTest`.
