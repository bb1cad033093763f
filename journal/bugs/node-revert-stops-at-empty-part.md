# The revert of a node stopped at an empty part

- **Found by:** an independent tester (a model).
- **Symptom:** After two splits at one offset, the revert restored only the first part, and the last kept a later value.
- **Cause:** `TextReversion` ignored the empty part, and so took the next one for moved away.
- **Fix:** Empty parts between two parts of the earlier text are joined too. A part with new text or children still ends the revert.
- **Test:** `ReversionTest.emptyPartsBetweenTwoPartsAreJoinedToo`.
