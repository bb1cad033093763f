# One history gap hid the versions of every older node

- **Found by:** an independent tester (a model).
- **Symptom:** After a laptop was closed between its state and its history, no node had versions, and none could be reverted.
- **Cause:** The search began after the last gap, whatever that held.
- **Fix:** `StoredHistory.forEachEditOfNode` reads across the gaps if `HistoryCheck` finds the node unaffected. The combination of a conflict's sides had the same mistake.
- **Test:** `ReviewHistoryGapTest.gapHidesOnlyTheVersionsOfTheNodesThatItAffects`.
- **Cost:** With a gap, the edits of a node are read twice.
- **A node that a missing edit has changed** lists its versions from before the first gap, with `complete` false (`affectedNodeListsItsVersionsBeforeTheGap`). The edits before a gap are causally closed, so those versions are exact.
- **Still open:** Its later versions include what the lost edit wrote or removed, which no disk has once it is overwritten. A restore of an early version is refused, since it could not check whether its user has seen the missing edits.
