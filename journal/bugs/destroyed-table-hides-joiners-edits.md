# One unreadable sector hid the edits of a new laptop

- **Found by:** the simulator, seed 20046007.
- **Symptom:** A laptop without history lost a table, joined again from a peer that was behind, and showed neither its own edits nor some received ones.
- **Cause:** The edits of its join existed only in that table, and every later edit must wait for them.
- **Fix:** While some edits exist only as state, each node table has a second copy (`TableSpares`), which is written before the checkpoint's commit.
- **Tests:** `TableSpareTest`, `IncompleteGroupTest.lostTableIsRestoredFromItsSpare`. The simulator refuses a second join after one damaged file, unless a write fault or a mixed directory
  may have prevented the spare. It reads the intact logs and archive files itself, before the repair, and excuses none of their edits.
- **Cost:** Until the history is complete, the tables take twice the space and writes, also during a join. If history is lost for good, that lasts.
  Copying the 27 MB table of 400,000 nodes took 38 to 47 ms (3 runs).
- **Still open:** If both copies are destroyed, the later edits wait until a peer supplies the destroyed ones. No repair can avoid that. The laptop's own edits do depend on them.
  A received edit does not list its dependencies, so it has the same bytes whether or not its author had seen them, and showing it could break the causal order.
  `editThatIsConcurrentWithADestroyedTableIsShownAfterTheSecondJoin` is expected to fail.
- **Confirmed by a second reader (a model):** The header of an `Edit` has a site, counters and times, and only the log record of a local edit lists dependencies. A lower timestamp would prove independence,
  but the timestamps of the destroyed edits were in the destroyed table. The edit stays whole in its salvage file, and `repairs` names the ids that it waits for.

## A second loss (seed 60097632)

- **Cause:** The salvaged edits are stored behind the new join, and their salvage file, the only record of their real predecessors, was deleted. After a second loss they waited for edits that they did not depend on.
- **Dropped:** Keeping all salvage files until the history is complete keeps twice the uncompressed archive for good if some history is lost, and failed two tests that require their deletion.
- **Fix:** A file with an edit that the replica lacks gets the suffix `.unsent`, since a later start could not tell. Such a file stays while a history gap exceeds its predecessors. The two tests pass unchanged.
- **Cost:** About 4 MB for each 2 MB of unsent edits, rounded up to whole files, which each start reads. If the rename fails, the file is deleted as before.
- **Tests:** `ownEditIsShownAfterTwoTableLossesIfItsDependenciesAreHeld`, `onlyUnsentSalvageFilesStayAcrossRestartsUntilTheHistoryArrives`, and the seed.

## A command for the edits that wait

- **Found by:** an independent tester (a model), on real peers, with the source lost for good.
- **Fix:** `keel salvage` lists each waiting edit with its content. `--merge` lowers the barriers to the edits that exist; the decoder still refuses an edit that names a missing id.
- **Wrong guess:** That the tester's unrelated insert would merge. It was appended directly after the lost paragraph, and the merge refuses it; its text is only listed. If the lost edit is a relabel, the same insert merges and reaches the other peer.
- **Not automatic:** The peer cannot tell a lost source from one that is offline, and the author had seen the missing edit, so showing theirs would break P3.
- **Dropped:** At least 192 KB of recent history in every join. It would cover the tester's small manual, but a large one already gets 4 MB and has the same limit beyond that.
- **Test:** `TableSpareTest.editsBehindLostOnesAreListedAndMergedOnRequestUnlessTheyNameOne`.
- Seed 420019317 passes since received edits are mirrored. That changed its schedule, so it is no evidence that this cause is gone.

## The edits that only the source held

- **Cause:** The option that was dropped above was dropped wrongly. The edits that a lost source alone held are its latest ones, and a join of a manual under 192 KB brought none of them, only their state.
  A large manual was protected by the 4 MB of its join, and a small one not at all.
- **Fix:** Every join brings at least the latest 192 KB of edits (`CompositionPolicy.minJoinHistoryBytes`). They are in the archive before the join counts, so the repair reapplies them, then the joiner's own edits, and passes both on.
- **Rejected:** Bringing exactly what the source's receipts show no third peer to hold has no bound for a manual's second peer, and a source may have no receipt. This was reasoned, not built.
- **Cost:** Up to 192 KB before compression move from the history download into the join.
- **Test:** `TableSpareTest.ownEditsSurviveADestroyedTableWithTheRecentEditsOfALostSource`, with an adjacent insert, a relabel of the source's node and a deletion. The other storage tests and the simulator set the minimum to 0, to keep their history gaps.
- **Still open:** The source alone held an edit that is older than that history, and both copies of the table are destroyed. No disk then has that edit. Showing the later ones would break P3, so they are only listed, or merged on request.
