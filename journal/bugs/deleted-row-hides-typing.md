# Typing in a deleted row was invisible, and Tab fused two cells

- **Found by** an independent tester (a model).
- **Symptom.** After a colleague deleted the row, it showed empty cells. "x1", Tab and "95" gave "M12x195".
- **Cause.** The page keeps a deleted row that holds the caret, but a grid omits the entries of a row that is not live.
- **Fix.** `PageView.readGrid` lays out the nodes around the caret as if they were live.
- **Test.** `field-boundaries.spec.ts`.
