# A node's history omitted its latest versions without saying so

- **Found by:** an independent tester (a model), in two cases with a history gap.
- **Symptom:** A new paragraph that was joined with one that the gap affects had `complete: true`, without the join and its present text. For an old paragraph, the editor listed "50 Nm" as the newest version of "70 Nm", said that only older edits were missing, and offered a restore that the peer refused.
- **Cause:** `complete` meant that the node's creation had been replayed, although a replay stops at a join with a missing node. The editor's notice dated from when an incomplete history had no items.
- **Fix:** One result of `HistoryCheck`, in `StoredHistory.readNodeEdits`, decides `complete` on every page and whether a restore is refused. The editor says that the latest versions may be missing, and then offers no restore or move back.
- **Tests:** `ReviewHistoryGapTest.newNodeIsIncompleteOnEveryPageAfterAJoinWithAnAffectedOne`, and `history-gap.spec.ts`.
- **Cost:** A section that is split off an affected one is incomplete too, and cannot be restored until the gap is filled, since it may inherit a missing move or deletion.
