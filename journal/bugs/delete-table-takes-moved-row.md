# Delete table on a long table took a row that a colleague had moved in

- **Found by:** a developer (a model), by reading; then reproduced in the browser.
- **Symptom:** A row that arrived before the deletion was saved went to the memory area with the table, with no conflict.
- **Cause:** The page's version does not cover unloaded rows, so the deletion had no base version.
- **Fix:** `deleteBlock` takes the path of a selection's deletion: it reads the size and its version, and asks.
- **Test:** `seen-state.spec.ts`, "Delete table keeps a row…".
- **Cost:** One confirmation for a table that is not loaded whole.
