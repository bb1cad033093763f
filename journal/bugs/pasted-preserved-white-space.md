# Lines and tabs that CSS preserves were pasted as spaces

- **Found by:** an independent tester (a model).
- **Symptom:** "Run pump 1" and "500 rpm" became "1 500 rpm".
- **Cause:** The style `white-space` was not read.
- **Fix:** Preserved line feeds and tabs are kept, and lines with equal numbers of tabs become a table.
- **Test:** `clipboard-meaning.spec.ts`.
