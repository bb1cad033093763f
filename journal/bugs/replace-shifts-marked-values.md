# Replace left a mark on the old number

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** After "20, 30, 40" by "30, 40, 50", the reuse of the second value read 30 and that of the first "[missing]".
- **Cause:** The longest common run was kept, even where it gave a marked number another index.
- **Fix:** Equally many numbers pair by index, unless different words separate them (`ReplacementDiff.pairInSeries`). The new test
  also showed that "4 bolts at 50" by "50 Nm on 4 bolts" dropped the mark of 50; a number that only moves now keeps it.
- **Test:** `ReplacementTest.marksOfASeriesKeepTheirIndexes`.
