# The cards of two column moves or two merges showed internal attributes

- **Found by:** an independent tester (a model).
- **Symptom:** A card read "Different values for keel-position-3", with two decimal numbers to choose from.
- **Cause:** Columns and spans are attributes, and the card had one wording for all attributes.
- **Fix:** It says who put the column further left or right, and how many rows or columns each author gave the cell. It does not name the column's heading.
- **Test:** `web/tests/shell/conflicts.spec.ts`.
