# A delayed split put joined text after a substep

- **Found by:** a developer (a model), who compared delayed and concurrent splits and joins in 4,336 pairs of commands.
- **Symptom:** A colleague joined the first substep to its step. A split of either with an older `base.version` took the substep's text past the next substep, with no conflict.
- **Cause:** The split marked that child as known, although its author had not seen the join.
- **Fix:** No child is known if the split takes along any text whose join is unseen, so that is a `changed_order` conflict.
- **Test:** `BaseStateTest.splitThatTakesUnseenJoinedTextPastAChildIsListed`.
- **Other differences:** A delayed split of a moved node, or at a colleague's offset, gives the concurrent result without its `concurrent_split`.
  A section is split where its child `at` is now. Neither changes the order of any text.
