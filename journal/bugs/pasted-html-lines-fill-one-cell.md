# Lines from a web page all went into one cell

- **Found by:** an independent tester (a model).
- **Symptom:** The lines "22" and "46" stood beside the old "21", and the next row kept its old value.
- **Cause:** Only plain text and HTML tables were read as rows.
- **Fix:** Paragraphs from another program overwrite cells too, if the caret is at an end of a cell's only line. Inside a text, or in a cell with several lines, they stay in that cell.
- **Test:** `clipboard-meaning.spec.ts`.
