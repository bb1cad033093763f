# The memory area listed DITA chapters as "Untitled"

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** Their titles are in an attribute, or in their topic.
- **Cause:** The card read only the stored label.
- **Fix:** It uses the presented title, or that of the topic.
- **Test:** `web/tests/page/imported-markup.spec.ts`.
- **Cost and limits:** Still open: the search of the memory area reads labels and texts, so it misses a `navtitle`. A test there
  is expected to fail.
