# A click ran waiting keys on the text without their undo

- **Found by:** an independent tester (a model).
- **Symptom:** While the peer hung, "80", Ctrl+Z, "50" after "12" and a click elsewhere saved "125080", with a conflict that had no side "1250".
- **Cause:** A click, a blur and a copy run the waiting input at once. Only the timeout first previewed the queued undo.
- **Fix:** `DeferredInput.runAll` previews the queued undos before each input.
- **Test:** `queue.spec.ts`, "a click runs the keys that wait for an undo…".
