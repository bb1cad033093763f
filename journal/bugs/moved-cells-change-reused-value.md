# After cells were cut and pasted one row lower, a reuse showed another row's value

- **Found by:** an independent tester (a model).
- **Symptom:** A topic that reused the cell "50" read "25".
- **Cause:** A cut only empties cells, so their XML ids stayed in their slots.
- **Fix:** The paste moves each id to the cell that gets its value. If that has an id of its own, or the cut cell is on another page, the ids stay and a notice says so.
- **Test:** `clipboard-meaning.spec.ts`.
