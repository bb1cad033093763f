# A paste with a picture was "Saved" during its upload, and landed at a later caret

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** It cut 150 into 1 and 50.
- **Cause:** It waited outside the queue, and then read the selection again.
- **Fix:** It keeps its selection, and counts as unsaved.
- **Test:** `web/tests/shell/panels.spec.ts`.
- **Cost and limits:** It does not survive a reload; the browser asks first.
