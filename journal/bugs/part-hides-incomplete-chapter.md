# A part of an incomplete chapter was exported with no notice

- **Found by:** an independent tester (a model).
- **Symptom:** The chapter's deleted warning was missing, and nothing said so.
- **Cause:** Gaps were marked only within the exported subtree.
- **Fix:** An export, view or page of a site names each retained ancestor.
- **Test:** `WarningsTest.partOfAnIncompleteChapterSaysSo`.
