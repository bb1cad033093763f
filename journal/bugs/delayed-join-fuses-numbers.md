# A delayed join fused two numbers

- **Found by:** an independent tester of the core (a model).
- **Symptom:** "Tighten to 1208 bolts", after a colleague appended 120 while the join waited.
- **Cause:** A join used `base.version` only for children, and counted as having seen the present words.
- **Fix:** It first adds a space if the fused word differs from the one of that version. Its undo removes the space.
- **Test:** `DelayedJoinTest`.
- **Limit:** Changes of the same author on the same peer count as seen, because the editor can send a version that lacks its own last keys.
- **Failed attempt:** Counting any unseen change that touched the word gave "12 5" for 125 after the word before it was deleted.
  An independent tester of the fixes (a model) found that.
- **Open:** After an unseen undo and redo or an equal correction, the seen word is rebuilt wrongly and gets a needless space. A second tester (a model)
  counted 32 wrong results in 1,500 aimed cases, against 709 without the fix. `redoneChangeDoesNotSeparateTheWord` is expected to fail.
