# A section split that 0.1.0 undid could not be redone

- **Found by** an independent tester of the operator's tools (a model).
- **Showed:** the redo reported the half as skipped, although nobody had changed it.
- **Cause:** a redo only put a removable boundary back, and those of format 1 are permanent.
- **Fix:** it restores the half, and gives it every child from the split point on.
- **Not built:** applying the inverses that 0.1.0 stored. They would pass a step that was added after the undo.
- **Test:** `UpgradeTest.sectionSplitThatTheReleaseUndidCanBeRedone`.
- **Cost:** none known.
