# Enter in an imported table erased or fused values

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** In a cell with a paragraph, Tab and Enter deleted the value. In a DITA simple table, 25, Enter, 50 gave "2550".
- **Cause:** Enter went down only from a CALS entry's own text.
- **Fix:** It uses the grid of any table model, also from a cell's only paragraph or from a wholly selected cell.
- **Test:** `web/tests/page/input.spec.ts`.
