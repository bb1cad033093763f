# A pasted heading cell that spans body rows shifted their values

- **Found by:** an independent tester (a model).
- **Symptom:** In a pasted table without a `thead`, whose first row starts with `<th rowspan=3>`, each value stood under the previous column's heading.
- **Cause:** Leading rows of only `th` became a `thead`, whose end cut the span.
- **Fix:** The `thead` ends before the first row whose span would leave it.
- **Test:** `pasted-values.spec.ts`, "a pasted heading cell that spans body rows …".
