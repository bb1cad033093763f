# An undo and its redo cancelled a colleague's concurrent revert

- **Found by:** an independent tester (a model).
- **Symptom:** Ben reverts Ann's deletion, label, move, split or join, while she undoes and redoes it. Her edit stays in effect, with no conflict. For an attribute it takes 16 undos and redos. Text is right.
- **Cause:** By reading: the redo writes a new marker, value, target or boundary, which the revert has not seen. An attribute's retraction covers that until `pruneRetractions` removes it.
- **Fix:** Each undo, redo and revert leaves a [reversal](../reversals.md), and two that disagree are a `concurrent_undo` conflict.
- **Test:** `RedoAgainstRevertTest`.
