# A late navigation diverted typing into another section

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** A sentence continued in the section that had been clicked while the peer was stopped.
- **Cause:** Only a newer navigation cancelled a waiting one.
- **Fix:** A change in the open section cancels it too.
- **Test:** `web/tests/page/queue.spec.ts`.
