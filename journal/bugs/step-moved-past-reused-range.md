# A step that was moved past one outside a reused range left the reuse

- **Found by:** an independent tester (a model).
- **Symptom:** A task that reuses Stop, Lock and Vent lacked Lock after its source moved that below a later step.
- **Cause:** The range had only adjacent siblings that were imported between its ends.
- **Fix:** From format 5 on it has all such siblings. A step that moves to another parent still leaves it.
- **Test:** `SplitReuseTest.itemThatPassesAnEndOfItsRangeStaysReused`.
