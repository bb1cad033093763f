# A row's hull mark stood in a cell that it shared

- **Found by:** an independent tester (a model).
- **Symptom:** Another hull's torque had no mark, and the shared value had it.
- **Cause:** Exports used the last cell, and the editor the first.
- **Fix:** Both use a cell with the smallest row span.
- **Test:** `HullFilterTest.conditionOfASpannedRowStandsInItsOwnCell`, `hulls.spec.ts`.
