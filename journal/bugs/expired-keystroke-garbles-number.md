# After 23 hours, the rest of a number was saved without its start

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** 150 over 50 became 5050.
- **Cause:** The first batch expired, and the intents that depended on it were sent.
- **Fix:** They are withheld with it, and the notice has the whole text. Other intents of such an old queue are sent once the page
  shows that the first of them is unsaved.
- **Test:** `web/tests/page/queue.spec.ts`.
