# Versions that differ in a mark looked alike

- **Found by:** an independent tester (a model).
- **Symptom:** The page's badge showed 10⁵ against 10⁴ as "105" or "104". So did a comment's quote, a rejected side in a comparison and the text of a refused edit. Struck-out and bold sides read as plain ones everywhere, and a quoted reused value as "￼".
- **Cause:** Each view flattened marked text by itself, and the page got no marks of the sides.
- **Fix:** Views that show versions together use `formatVersions`, which names a format wherever two would otherwise read alike. A comment stores how its quote read. An exponent counts for a conflict's priority.
- **Test:** `review-wording.spec.ts`, "every view tells"; `ChangeDescriptionApiTest`; `CommentsApiTest.quoteKeepsItsExponentAfterTheTextHasChanged`.
