# “h-101” could be added beside “H-101”

- **Found by:** an independent tester (a model).
- **Symptom:** Marks for one did not apply to the other.
- **Cause:** Names were compared exactly.
- **Fix:** The addition is refused.
- **Test:** `HullFilterTest.markingKeepsOtherConditionsAndRejectsUnknownHulls`.
