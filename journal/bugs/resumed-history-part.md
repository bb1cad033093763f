# A history part was stored before its failed predecessor

- **Found by:** an independent tester of the core (a model), on real peers.
- **Symptom:** After a briefly full disk, a step's history was out of order for good, and dates failed. 0.2.0 does it too.
- **Cause:** The download kept the first bytes of the next part, and the source resumed that part alone.
- **Fix:** A failure discards those bytes. For archives that are already misordered, the scrub looks for an edit that names a later one, and the repair sorts those files by timestamp (`ArchiveOrder`).
- **Test:** `DeliveryTest.historyPartIsNotResumedAfterItsPredecessorHasFailed` and `RepairTest.scrubFindsAndRepairSortsHistoryThatWasFetchedOutOfOrder`.
- **Cost and remainder:** Each scrub decodes every edit, and the sort holds its files in the heap. So do the first start after an upgrade and the restore of an earlier release's backup, so that no peer serves a wrong order (`firstStartAfterAnUpgradeSortsHistoryThatWasFetchedOutOfOrder`). That took 0.4 s for a new manual of 400,000 nodes (one run), and grows with the history. A wrong order is not found between edits that name nothing of each other.
