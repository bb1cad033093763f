# A merged cell covered a new column

- **Found by:** an independent tester of the merge rules (a model).
- **Symptom:** "50 Nm" over Min and Max also covered a column that was added after Max had been deleted, or one that was
  concurrently moved between them.
- **Cause:** A span was a range of positions.
- **Fix:** A merged entry lists its columns, and an inserted or moved column lists the spans that its author saw over it. A new
  position also follows the deleted columns of its gap.
- **Test:** `MergedCellTest.spanOverADeletedColumnDoesNotCoverANewOne` and `newSpanDoesNotCoverAConcurrentlyMovedColumn`; the
  `spans` workload.
- **Cost and limits:** `insertColumn` reads the whole table on a worker, as `moveColumn` does. `keel-columns` replaces
  `keel-last-column` in new commands.
