# A delayed join fused two numbers

- **Found by:** an independent tester of the core (a model).
- **Symptom:** "Tighten to 1208 bolts", after a colleague appended 120 while the join waited.
- **Cause:** A join used `base.version` only for children, and counted as having seen the present words.
- **Fix:** It first adds a space if another computer has changed either word since that version. Its undo removes the space.
- **Test:** `DelayedJoinTest`.
- **Limit:** Changes on the same peer count as seen, because the editor can send a version that lacks its own last keys.
