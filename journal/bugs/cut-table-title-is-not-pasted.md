# The title of a table was lost if it was cut with its line break

- **Found by:** an independent tester (a model).
- **Symptom:** The paste inserted only the selected text of the first cell.
- **Cause:** A table of one cell was pasted as the content of that cell.
- **Fix:** The title is pasted before it. Cells that overwrite others cannot bring a title, and a notice quotes it.
- **Test:** `clipboard-meaning.spec.ts`.
