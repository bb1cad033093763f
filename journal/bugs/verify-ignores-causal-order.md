# `keel verify` calls an archive valid that is not in causal order

- **Found by:** reading the code (a model).
- **Cause:** It checked only the order within each site. The search across sites ran only in a scrub and a first start.
- **Fix:** `DataDirectory.verify` runs that search too, which reads the archive a second time. A backup does not, as a misordered archive has lost nothing and must still be copied.
- **Left:** Edits carry no list of their causes, so no check can notice an early edit that names none of them.
- **Test:** `RepairTest.scrubFindsAndRepairSortsHistoryThatWasFetchedOutOfOrder`.
