# An unsaved change stood under the badge "Approved"

- **Found by:** an independent tester (a model).
- **Symptom:** While the peer was stopped, 40 Nm was changed to 400 Nm, and the badge stayed.
- **Cause:** The status was read again only after an edit's event.
- **Fix:** The open section is "Not yet checked" from the first unsaved change until a read after its save. The rows of the outline are so while saving is stalled.
- **Test:** `web/tests/shell/pending-requests.spec.ts`.
