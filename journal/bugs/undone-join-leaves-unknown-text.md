# Sides have `[…]` after an undone join beside a typist (open)

- **Found by:** `random-typists.spec.ts`, undo seed 367, once a caret movement no longer merged deferred edits. With the ages of deferred edits scaled by 0.3 to 1.4, it occurred in 1 of 8 runs.
- **Symptom:** A conflict spans a split. One user inserts a paragraph between its parts and joins it to the first, with or without an undo, while the other types there. Sides of the listed conflict have `[…]`, and if all have, their words are not shown. No word is lost, fused or repeated.
- **Cause:** The join stores the merge, and `TextLayout` then puts the joined text between the two parts. A stored merge may have copied the end of a word across the split, so `addConflictCut` marks each version that lacks it as incomplete there. That `[…]` hides no text, but [the replay](../archived-sides.md) does not complete a text that ever had a join.
- **Not done:** Omitting the cut needs to know that the merge copied nothing, which no entry records. Testing whether the parts can form a word does not suffice: in seed 367, a hidden side of the first part ends with one.
- **Test:** `JoinInsideConflictTest` is expected to fail. The browser test is strict; for that seed, no deferred edit becomes due by the peer's clock, so that the machine's speed does not choose the history.
