# Keys after a table command acted on the old table

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** Insert row below, Enter and "M9" overwrote the next row on a slow peer.
- **Cause:** A table command has no preview.
- **Fix:** Input waits for its result, as it does for that of an undo.
- **Test:** `web/tests/page/input.spec.ts`.
