# A comment in an unsaved paragraph went to the previous one

- **Found by:** an independent tester (a model), as a lead.
- **Symptom:** "Comment on the selection" opened on the paragraph that had the caret before. The Hulls dialog read the same cursor.
- **Cause:** Both took the cursor that is shown to colleagues, which skips nodes without a stored id.
- **Fix:** They ask the page for its selection, once the peer has that node.
- **Test:** `web/tests/shell/comment-input.spec.ts`.
