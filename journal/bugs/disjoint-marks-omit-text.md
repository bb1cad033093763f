# Concurrent marks of a section and its paragraph leave that for no hull (open)

- **Found by:** an independent tester (a model).
- **Symptom:** Ann marks a section for H-101, while Ben marks a paragraph in it for H-102. No hull prints the paragraph, and no conflict is listed.
- **Cause:** Both saw the text, so each is a witness. The core does not parse a condition, and cannot tell disjoint marks from nested ones.
- **Fix:** None was tried.
- **Test:** `TypingConditionTest.disjointMarksOfASectionAndItsParagraphAreListed` is expected to fail.
