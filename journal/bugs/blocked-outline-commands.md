# Outline commands that waited for the peer hit other rows

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** Three presses of Delete removed three sections, a title went to another section, and a lost title was reported as
  "Saved".
- **Cause:** Commands took the selection when they ran, and waited behind a blocked read without being counted.
- **Fix:** While the queue is blocked or a deletion is pending, a command keeps the row that is shown as selected. A rename goes
  to the durable queue at once. Waiting commands count as unsaved, and a delayed Delete asks.
- **Test:** `web/tests/page/queue.spec.ts`.
