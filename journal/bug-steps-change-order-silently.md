# Steps changed their order without a conflict

- **Found by:** the intention checker (`nesting`).
- **Symptom:** Three or more concurrent restructurings reordered steps, and nothing was listed.
- **Cause:** Seven gaps. The section of an outdent was moved and then deleted (seeds 29222, 32948, 3001082). An insert overrode
  the undo of a split (27929, 33427). Two equal joins counted twice (20135). Crossings of a position and of a boundary cancelled
  each other (7744). An overridden return cancelled a crossing (3008321). A child was left behind by an undone outdent (3010465).
  An undo took parts past content between them (3006219).
- **Fix:** The last undo is skipped. The others list `changed_order` or `concurrent_split`.
- **Test:** `IntentionTest.historiesThatOnceFailedPass`.
- **Cost and limits:** The last three conflict rules list 0.9% more conflicts in 12,000 histories.
