# A caret key silently cancelled "Delete table"

- **Found by:** a developer (a model), in the code.
- **Symptom:** A key that moved the caret while the peer measured a long table cancelled its deletion. The question still appeared, and its button did nothing.
- **Cause:** A confirmation is valid only for the measured selection, and the input for another was dropped without a word.
- **Fix:** A notice says that nothing was deleted.
- **Test:** `web/tests/page/seen-state.spec.ts`.
