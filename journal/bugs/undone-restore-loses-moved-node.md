# The undo of a restore let a deletion take a node that its author saw elsewhere

- **Found by:** the simulator (seed 33019269).
- **Symptom:** Two engineers restored one node, and one of them moved it into a section. Either undid their restore while a third deleted that section.
  The node left the manual (P6).
- **Cause:** The undo withdrew the other engineer's restore, which had the same position. It also wrote no undo marker, although it put the move in effect.
- **Fix:** Such an undo is skipped if the restore in effect is another author's. Otherwise it writes the marker.
- **Test:** `OverriddenEditTest.undoneRestoreExposesNoMoveToADeletion`.
