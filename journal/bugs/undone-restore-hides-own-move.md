# The undo of a restore hid a node that its author had moved in

- **Found by:** `ConcurrentUndoPropertiesTest`, which allowed it.
- **Symptom:** A section was restored, an older node moved into it, and the restore undone. That node left the manual too.
- **Cause:** A redo repeats a move under a new id, so an id could not tell a new move from one that the deletion had seen.
- **Fix:** A redo keeps the move's key, whose id tells them apart. The undo is skipped after a new move.
- **Test:** `OverriddenEditTest.undoneRestoreKeepsANodeThatItsAuthorHasMovedIn` and `moveAndDeletionOfItsTargetCanBeRedone`.
