# An earlier release's change of a merged cell was dropped

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** An upgraded peer deleted an unrelated column. A 0.2.0 laptop's unmerge then had no effect, and its row inside the
  span took the value from the rows below. So did the revert of a row deletion of 0.2.0. 46 of 196 pairs of commands and 20 of 225
  reverts differed from the result of two upgraded peers.
- **Cause:** Earlier releases change only `morerows` and `keel-last-column`. Any current command pinned every span near it, and
  the pins overrode both attributes for good.
- **Fix (`SpanRows`, `GridBuilder`):** Only a command that removes a row from a span, resizes it or copies it pins its rows.
  Until then the count is exact, because an inserted row is marked as not counted. A pin and a column list name the count or last
  column for which they were written, and another value is merged with them. A row without a pin between pinned rows is covered.
  A copy of 0.2.0 follows the marks of its source, and is redundant beside an equal current copy; so is an entry that 0.1.0 moved.
- **Failed first:** Covering every such row. The `spans` workload (seeds 6046 and 24344) showed a value in a row that was inserted
  while part of the span was deleted, so a current command now marks that row.
- **Rejected on paper:** Rewriting `morerows` in current commands, to get a conflict. An unmerge removes the attribute, and a
  removal loses to any concurrent value with no conflict.
- **Test:** `FormatTwoSpanTest`, and the tester's pairs on real 0.1.0 and 0.2.0 peers. 13 of the 196 pairs with 0.2.0 still differ:
  ten are two resizes of one cell, which now both apply, two list a conflict, and one is the open case.
- **Open:** An earlier release shortens a span by some rows while an upgraded peer deletes one of the remaining rows. The span then
  keeps one of its former rows too many (`reducedCountIncludesAConcurrentlyDeletedRow`). The visible nodes equal those after both
  deleted that row, where the longer span is right, so no rule that reads only them can decide both.
  Only the deleted row's markers differ. A JSON Lines export lacks those, so a rule that read them would give its import another grid.
- **Later:** Reverting 0.2.0's deletion of a span's first row dropped a later resize, because that copy has a span id of its own and the revert deletes it.
  A command on such a copy now also writes its pin and columns on its row, where the source finds them. `revertedDeletionOfTheFirstRowKeepsALaterResize`
  uses edits that 0.2.0 made.
- **Cost:** Four more kinds of attribute. A slice of a long table looks 64 rows ahead for pins.
- **Reported for format 3 too:** Its deletion names no row, but leaves fewer pinned rows than the pin's count. That is a conflict (`reducedCountThatIncludesARowDeletedByFormatThreeIsListed`).
  More nodes can therefore have a conflict, so a store of format 3 is reindexed when it is opened, until its first checkpoint.
