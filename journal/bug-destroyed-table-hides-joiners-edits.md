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
- **Also open** (seed 60097632): After such a loss, the salvaged edits are stored behind the new join. If its table and spare are destroyed too, they also wait for edits that they do not depend on.
  Keeping the salvage files until the history is complete fixed that case. But it keeps twice the uncompressed archive for good if some history is lost, and failed two tests that require
  their deletion, so it was dropped. Keeping only the unsent edits was not tried. `ownEditIsShownAfterTwoTableLossesIfItsDependenciesAreHeld` is expected to fail.
