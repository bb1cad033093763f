# A rename in the outline overwrote a colleague's title

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** A title that was saved while the F2 field was open vanished, with no conflict.
- **Cause:** The request had no `previous`, and the field read the label only later.
- **Fix:** Rows carry their stored label, and the rename names the label that the field showed.
- **Test:** `web/tests/page/seen-state.spec.ts`.
