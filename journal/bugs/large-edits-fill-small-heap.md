# A catch-up of 20 large inserts ended a peer with a heap of 256 MB

- **Found by:** an independent tester (a model), on real peers. Release 0.4.0 passed.
- **Symptom:** The laptop exited with `OutOfMemoryError` in every attempt, and merged nothing.
- **Cause:** Each queued large edit was composed at once, on up to 8 workers, and a composer keeps 8 bytes for each symbol. No checkpoint could pass those merges either.
- **Fix:** One large edit is composed at a time, and its merge first yields to a checkpoint by the same rule as a composition's.
- **Test:** `LargeEditCatchUpTest`, with 4 and 16 edits.
- **Cost:** Composing no longer uses several cores. It still overlaps the merge of the previous edit.
