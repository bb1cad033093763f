# A refused command was a step of the undo history

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** Ctrl+Z after a refused merge of cells did nothing.
- **Cause:** The step was added before the peer answered.
- **Fix:** A refusal removes a step of which nothing was saved.
- **Test:** `web/tests/page/input.spec.ts`. `BrowserDriver` expected the empty step, because it counted requests; it now counts
  accepted ones.
