# A revert in a subtree judged each edit by the present position of its node

- **Found by:** an independent API tester and a field tester (models).
- **Symptom:** It ignored a move or split out of the chapter, and reverted a correction that had been made in another chapter. The
  lists of edits and changes omitted such moves too.
- **Cause:** The filters tested only the present tree.
- **Fix:** `RevertScope` rebuilds the position at the time of each edit from the inverses of the reverted moves and splits. Exact
  positions from the whole history were rejected: they need an archive lookup for each moved ancestor, and would leave a wrong
  value in a section that stays in the chapter. The lists also test the node that a move or split took the content from.
- **Test:** `ChangeListingApiTest.subtreeRevertReturnsWhatWasMovedOrSplitOut` and
  `subtreeRevertKeepsAnEditThatPrecededAMoveIntoIt`.
- **Cost and remainder:** The planner reads the edits of all nodes that may have been in the subtree, and those count towards the
  limit of 100,000.
