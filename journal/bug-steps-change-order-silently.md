# Steps changed their order without a conflict

- **Found by:** the intention checker (`nesting`).
- **Symptom:** Three or more concurrent restructurings reordered steps, and nothing was listed.
- **Cause:** Eight gaps. The section of an outdent was moved and then deleted (seeds 29222, 32948, 3001082), or was a part of its
  own parent (14666). An insert overrode the undo of a split (27929, 33427). Two equal joins counted twice (20135). Crossings of a
  position and of a boundary cancelled each other (7744). An overridden return cancelled a crossing (3008321). A child was left
  behind by an undone outdent (3010465). An undo took parts past content between them (3006219).
- **Fix:** The last undo is skipped. The others list `changed_order` or `concurrent_split`.
- **Test:** `IntentionTest.historiesThatOnceFailedPass`.
- **Cost and limits:** The rules for 7744, 3008321 and 3010465 list 0.9% more conflicts in 12,000 histories.
- **Open:** Of 50,000 fresh histories from seed 5000000, 18 of `nesting` and 5 of `structure` failed, before the last few fixes.
  `KnownTreeFaultsTest` has examples. Text that is split off or separated from a joined paragraph passes a concurrent child or
  sibling (5022850, 5034315, 5045216, 5016725). An outdent is undone into a deleted section (5031882). A node is carried past an
  insert inside another (5033578). An undo closes a listed conflict (5021120). Two concurrent undos override each other or a
  deletion (5001529, 5028552). The redo of a join shows a child that the join had hidden (104929). In 22491 and 35660 an author
  did move the content, and a `concurrent_move` of a neighbour is listed; the checker was not relaxed for them.
- **Attempts:** Skipping the undo of an outdent into a deleted section fixed 5031882, but broke the immediate undo of a move out
  of a retained node. A key anchored to the host fixed 5016725, but listed a `concurrent_join` for one author alone. Both were
  taken back.
