# A unit of two words merges with another number

- **Found by:** a developer (a model), from reading the code.
- **Symptom:** "50 lbf ft" is changed to "55 lbf ft" and, concurrently, to "50 lbf in". The merge shows "55 lbf in".
- **Cause:** A quantity includes only one word after its number.
- **Fix:** [the sentence rule](../sentence-rule.md).
- **Test:** `QuantityMergeTest.changesOfANumberAndTheSecondWordOfItsUnitConflict`.
