# Replace all changed text that its preview lacked

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** A warning that arrived after the preview was changed too.
- **Cause:** The request repeated the search.
- **Fix:** The preview has a `matchDigest`. A request with an outdated one gets `stale_preview`, and the panel shows a new
  preview.
- **Test:** `web/tests/page/seen-state.spec.ts`.
- **Cost and limits:** The digest covers the nodes and their numbers of matches, not the words around them.
