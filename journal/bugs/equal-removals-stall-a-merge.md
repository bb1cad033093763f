# Equal removals by many authors stalled a merge

- **Found by** fault runs on 30 and 1,000 peers, whose profiles a developer (a model) reduced to one history.
- **Showed as** exports of 8 to 39 s. One merge of 64 authors who had removed the same 60 words, and half of whom had pruned them, took 40 s.
- **Cause.** Each pair of a tombstone and a gap gave a cell one more lifetime. A test of a cell read all lifetimes for each of them, and the rules test each pair of branches.
- **Fix.** Equal tombstones meet the gaps once. `CellHistory` derives what a branch has seen of a cell once. See [the measurements](../contended-merge-costs.md).
- **Test.** `ContendedCostTest`, `EQUAL_REMOVALS_OF_MANY_HEADS`.
