# One `cols` attribute exhausted the heap

- **Found by:** an independent tester of the guards (a model).
- **Symptom:** `cols="9999"` on 6,000 rows made an export hang or end the peer.
- **Cause:** The grid had a cell for each of the 60 million slots.
- **Fix:** Beyond the 100th, an original column exists only if an entry, a `colspec` or a command names it.
- **Test:** `MergedCellTest.wrongColumnCountAddsFewColumns`.
