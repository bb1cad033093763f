# An edit and its undo closed a conflict of hull marks

- **Found by:** an independent tester (a model).
- **Symptom:** Words have an open `concurrent_condition`. Someone deletes or moves their paragraph, erases them or marks their chapter, and undoes that. The conflict stayed closed, and the other hulls lacked the words.
- **Cause:** `ConditionRecorder` compares states, so an undo wrote a new witness, and did not take back that of its edit.
- **Fix:** An edit names the conflicts that it closes, and its undo or revert [reopens them](../conditions.md#an-undo-is-no-review) (`ClosedConflicts`).
- **Test:** `ConditionReviewTest`, and the `conditions` workloads, in which an undone edit is no review.
