# Concurrent authors repeated each cleanup

- **Found by** a developer (a model), in a simulation of the fault checker's load on one paragraph.
- **Showed as** 186,166 archived sides, of which 23,645 were distinct. With the gaps they were 45% of the bytes of all edits, and each composition read all sides again.
- **Cause.** One edit in at most 32 pruned and archived, so with hundreds of concurrent edits, dozens wrote the same entries.
- **Fix.** The share falls faster with the entries of sides, and a saved record reads only its new sides. See [the measurements](../contended-merge-costs.md).
- **Test.** `ContendedRecordTest`, `fewConcurrentAuthorsRepeatACleanup`; `ContendedCostTest`, `compositionReadsNoSideThatItLeavesUnchanged`.
