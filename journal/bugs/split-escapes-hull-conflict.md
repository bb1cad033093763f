# A split took text out of the conflict of its hull mark

- **Found by:** an independent tester (a model).
- **Symptom:** After Enter in a paragraph with two marks in conflict, the second part had the shown one and no conflict.
- **Cause:** A part copied only the shown values.
- **Fix:** It copies every side of an open conflict, and so has that conflict too.
- **Test:** `ConditionTest.partGetsTheOpenConflictOfItsMark`.
