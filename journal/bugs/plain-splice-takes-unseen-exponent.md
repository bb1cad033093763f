# A splice without marks or a revision took an unseen exponent

- **Found by:** an independent tester (a model).
- **Symptom:** A script read "105 Pa" and replaced the 0, which gave 12⁵ Pa.
- **Cause:** Such a splice was applied to the present text.
- **Fix:** Through the API it gets `stale_revision` if it changes a number of which another author has marked a part, unless its `base` has that change.
- **Test:** `ConcurrentExponentTest.spliceWithoutRevisionOrMarksIsRefusedInANumberWithAnotherAuthorsExponent`.
