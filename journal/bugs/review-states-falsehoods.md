# Panels and statuses made false statements

- **Found by:** an independent tester (a model).
- **Symptom:** "Later work was kept" hid that "50 kNm" stayed. An unchanged chapter with a draft subsection was "Changed since approval", and "CHANGED SINCE APPROVAL by Ben" read as if he had changed it. Who left a section deleted had "kept it as it was". "4 bolts" against "4 studs" was "numbers differ". An emptied page 2 and a filter of one minute listed nothing, and one notice returned with every panel.
- **Cause:** Each wording covered only the commonest case of its condition. The end of the filter was exclusive.
- **Fix:** Each says what holds in all its cases. The skipped items stay listed, and an emptied page gives way to the previous one.
- **Test:** `review-lists.spec.ts`, `review.spec.ts`, `ApprovalDecisionsApiTest.unchangedChapterWithADraftSubsectionIsNotCalledChanged`.
