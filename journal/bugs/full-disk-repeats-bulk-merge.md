# On a full disk, a peer merged its whole backlog again and again

- **Found by:** a fault run on 1,000 peers, run by a model.
- **Symptom:** The processors stayed busy. The traces had 145,000 merges that had started, and 320 that had ended.
- **Cause:** A composition is logged after its merge. When that failed, all waiting compositions were started again after 250 ms.
- **Fix:** Until one is stored, only the first is tried, after four times the duration of the last attempt, or 2 s at most.
- **Test:** `ImpairedNeighborTest.fullDiskDoesNotRepeatTheMergeOfAWholeBacklog`.
