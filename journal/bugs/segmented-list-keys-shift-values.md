# Keys in a segmented list moved values under other headings

- **Found by:** an independent tester (a model).
- **Symptom:** `Alt+Down` swapped two values, and deleting a heading shifted all of them.
- **Cause:** A value counted as a block, and a heading did not count as a cell.
- **Fix:** A move takes the whole item, and a deleted heading is only emptied.
- **Test:** `clipboard-meaning.spec.ts`.
