# The undo of a join took text out of its hull mark

- **Found by:** an independent tester (a model).
- **Symptom:** A paragraph that was marked as a whole had an unmarked second half after the undo of its join.
- **Cause:** A separation acknowledged the change of the attribute, but did not copy it.
- **Fix:** `AttributeCopier` copies each attribute that was changed by someone who saw the join.
- **Test:** `ConditionTest.separatedTextKeepsTheMarkOfTheJoinedParagraph`.
