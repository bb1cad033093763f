# A table that was copied from the middle of its first row had its values under other headings

- **Found by:** an independent tester (a model).
- **Symptom:** The dry torque read as the oiled one.
- **Cause:** A browser omits the cells before the selection, and a short row was aligned to the left.
- **Fix:** A short first row goes into the last columns. The HTML cannot tell it from a row that was short in its source, so a notice asks for a check.
- **Test:** `clipboard-meaning.spec.ts`.
