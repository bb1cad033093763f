# The undo of a move silently cancelled a colleague's deletion

- **Found by:** an independent tester of the merge rules (a model).
- **Symptom:** A step was deleted and moved concurrently. The mover's later undo left it live, and closed `moved_while_deleted`.
- **Cause:** The undo keeps a node that its author sees, by a restore that superseded the deletion.
- **Fix:** That restore leaves the deletion unseen, so the conflict stays open.
- **Test:** `RestoredOrderTest.undoOfAMoveLeavesItsConflictWithADeletionOpen`.
