# The undo of a restore deleted a colleague's moved section

- **Found by:** an independent tester of the merge rules (a model).
- **Symptom:** A restored a section while B moved or restored it. After they had synchronized, the undo by A deleted it, with no
  conflict.
- **Cause:** The undo looked for others' content below the node, but not for their targets on it.
- **Fix:** With a concurrent target, the undo only withdraws its own.
- **Test:** `OverriddenEditTest.undoneRestoreKeepsAConcurrentMoveOrRestore`.
