# A paste moved a step although its cut was undone

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** The step left its procedure.
- **Cause:** Only an `insert` event ended a cut, and the undo of an unsent cut has none.
- **Fix:** Withdrawing the cut's intents ends it, and so does a page that shows its nodes after an undo.
- **Test:** `web/tests/page/queue.spec.ts`.
