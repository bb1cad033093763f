# A section was approved under an incomplete warning or a disputed condition of its chapter

- **Found by:** an independent tester (a model).
- **Symptom:** "Approved" stood above "[INCOMPLETE …]", and a section was approved for all hulls while its chapter's mark had a conflict.
- **Cause:** Only the nodes that have a line were checked for missing parts and conflicts.
- **Fix:** An inherited warning passes on its missing part. The second reading, with conflict notes, also alters each disputed attribute, so any line that depends on one differs. A conflict of a deleted warning blocks the subsections of its section.
- **Test:** `ApprovalDecisionsApiTest.inheritedConflictOrMissingPartPreventsAnApproval`.
