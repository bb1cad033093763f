# An undo and its redo cancel a colleague's concurrent revert (open)

- **Found by:** an independent tester (a model).
- **Symptom:** Ben reverts Ann's deletion, label, move, split or join, while she undoes and redoes it. Her edit stays in effect, with no conflict. For an attribute it takes 16 undos and redos. Text is right.
- **Cause:** By reading: the redo writes a new marker, value, target or boundary, which the revert has not seen. An attribute's retraction covers that until `pruneRetractions` removes it.
- **Fix:** None was tried. A revert would have to name the edit that a redo repeats, which changes the merge rules.
- **Test:** `RedoAgainstRevertTest` has one expected failure for each kind of edit.
