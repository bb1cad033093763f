# The search of deleted content missed the title of a DITA map entry

- **Found by:** a developer (a model), while fixing the editor's panels.
- **Symptom:** `GET /memory?q=` did not find a deleted entry by its `navtitle`.
- **Cause:** `MemoryArea` read only labels and texts.
- **Fix:** That attribute stands in for an empty label.
- **Test:** `web/tests/page/imported-markup.spec.ts`.
