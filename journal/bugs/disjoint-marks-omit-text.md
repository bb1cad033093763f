# Concurrent marks of a section and its paragraph left that for no hull

- **Found by:** an independent tester (a model).
- **Symptom:** Ann marks a section for H-101, while Ben marks a paragraph in it for H-102. No hull printed the paragraph, and no conflict was listed.
- **Cause:** Both saw the text, so each was a witness. Two changes on one path were never compared.
- **Fix:** A change is an arrival too, if its path has two conditions and its author saw another combination. The core does not parse a condition, so nested marks such as `H-101;H-102` and `H-102` are listed as well.
- **Test:** `ConditionReviewTest.concurrentMarksOnOnePathAreListed`, and the `conditions` workloads, in which one author must have seen all conditions of a word together.
