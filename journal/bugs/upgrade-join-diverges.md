# A join of 0.1.0 in a large backlog made peers diverge

- **Found by** two independent testers (models), of the operator's tools and of histories.
- **Showed:** with equal versions, one peer had a concurrently split-off paragraph as deleted.
- **Cause:** only its `JOIN` entry tells a format-1 join marker from a deletion. If the marker came in an earlier block, the part inherited it for good.
- **Fix:** `PartResolver` also recomputes those parts when the entry arrives.
- **Not built:** keeping both entries in one block. Stored compositions already divide them.
- **Test:** `FormatOneEditsTest.joinInSeveralBlocksKeepsAConcurrentPart`.
- **Cost:** not measured; one pass over a family's joins when they change.
- **Peers that had already diverged:** opening a checkpoint of format 2 resolves such parts again, which takes one pass over its records
  (`FormatTwoUpgradeTest.paragraphThatFormatTwoWronglyDeletedReturns`).
