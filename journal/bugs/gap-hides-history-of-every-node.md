# One history gap hid the versions of every older node

- **Found by:** an independent tester (a model).
- **Symptom:** After a laptop was closed between its state and its history, no node had versions, and none could be reverted.
- **Cause:** The search began after the last gap, whatever that held.
- **Fix:** `StoredHistory.forEachEditOfNode` reads across the gaps if `HistoryCheck` finds the node unaffected. The combination of a conflict's sides had the same mistake.
- **Test:** `ReviewHistoryGapTest.gapHidesOnlyTheVersionsOfTheNodesThatItAffects`.
- **Cost:** With a gap, the edits of a node are read twice.
- **Still open:** A node that a missing edit has changed lists no version.
