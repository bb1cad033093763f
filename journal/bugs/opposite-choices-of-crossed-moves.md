# Opposite choices of crossed moves closed their conflict

- **Found by:** an independent tester of the outline (a model).
- **Symptom:** "Use this" always beat a concurrent "Keep this", with no conflict.
- **Cause:** Choosing the move in effect only dismissed the conflict.
- **Fix:** It also repeats that move, so the opposite choice is a concurrent move.
- **Test:** `OverriddenEditTest.oppositeChoicesOfCrossedMovesAreAConflict`.
