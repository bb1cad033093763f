# The redo of a deletion deleted a section that a colleague had moved

- **Found by:** an independent tester (a model).
- **Symptom:** The section left its new chapter, with no conflict and nothing skipped.
- **Cause:** The guard for other authors' work read the placements of the descendants, but not that of the root.
- **Fix:** The redo is skipped if the root has another author's target that the deletion did not see.
- **Test:** `DelayedRequestPropertiesTest.redoOfADeletionKeepsANodeThatAColleagueHasMoved`.
