# Checkpoints for history never merged the live tables

- **Found by:** a model, in the directory listings of a fault run on 1,000 peers.
- **Symptom:** A directory had 18 live tables with 435 MB. It gained one about every 25 s.
- **Cause:** A checkpoint that a part of history or a joiner waits for merges at most 4 MB. It also empties the log, so no other checkpoint became due. Each wrote all contended records again.
- **Fix:** That limit ends once the other live tables outweigh the largest. History or a joiner then waits for one whole merge.
- **Test:** `CheckpointTest.checkpointsForHistoryDoNotAccumulateVersionsOfLargeRecords`.
