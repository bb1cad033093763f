# The automatically numbered column of a Word table was pasted empty

- **Found by:** an independent tester (a model).
- **Symptom:** The item numbers were missing, and "a)" of a top-level list became 1.
- **Cause:** A list marker was always removed, and an item without text was dropped.
- **Fix:** A marker that is alone in a cell's paragraph stays as text, and a lettered top-level list keeps its letters. A number such as "3.2.1" still becomes its last part.
- **Test:** `clipboard-meaning.spec.ts`.
