# A delayed deletion took what another client had moved on the same peer

- **Found by** an independent tester of merges (a model).
- **Showed as** a moved section in the memory area, with no conflict. A delayed move listed no `concurrent_move` either.
- **Cause.** The id of a client's own edit covered all earlier ids of its site. A first fix excepted those of other author names,
  which failed for one name in two tabs, and after a restart.
- **Fix.** A client lists every own edit as `+ID`, which covers only that edit. Its id count is stored behind its inverses.
  Delete markers and targets have gaps in their contexts (`PackedIds.isInRange`; `Entry.unseen` in Lean).
- **Test.** `BaseStateTest.requestMergesWithAnotherClientOfItsPeerAsWithAnotherPeer` compares 96 races, and
  `KnownMergeFaultsTest.delayedDeletionKeepsWhatAnotherClientOfItsPeerMovedIn`.
- **Cost and limits.** A byte for each local edit, and an id in each queued request for each edit saved before it. After a restart, an own edit
  without an idempotency key counts as concurrent, which lists a needless conflict. The editor's edits all have keys. Covering its whole site instead is the cause above.
  `KnownMergeFaultsTest` has the expected failure.
