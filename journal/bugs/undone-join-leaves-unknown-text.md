# Sides have `[…]` after an undone join beside a typist (open)

- **Found by:** `random-typists.spec.ts`, undo seed 367, once a caret movement no longer merged deferred edits.
- **Symptom:** One user joins two paragraphs and undoes that, while the other types in the first, which they have just split. Sides of the listed conflict have `[…]`. No word is lost, fused or repeated.
- **Cause:** Not traced. [The replay](../archived-sides.md) does not complete a text that ever had a join.
- **Test:** That seed checks its words like all others, and only its check for `[…]` is expected to fail.
