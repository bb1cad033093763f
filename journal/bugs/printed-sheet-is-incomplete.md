# A printed sheet lacked columns, or its status

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** A table of 14 columns was cut off. A deleted section, or one printed without the peer, did not say "Not a release".
- **Cause:** Nothing scaled wide tables, and only the export had a footer.
- **Fix:** The editor measures and scales tables; the HTML export scales them by their number of columns. The printed page has its
  own footer.
- **Test:** `web/tests/shell/panels.spec.ts`.
