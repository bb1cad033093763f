# Waiting keys were lost or misapplied once the user had moved on

- **Found by:** an independent tester (a model).
- **Symptom:** With a slow peer, 6, 8, Backspace, 5 and a click elsewhere saved 685, or put the 5 into the title. Opening another section dropped a waiting value, and a cut overtook a waiting Tab.
- **Cause:** Caret and deletion keys were replayed on the browser's selection, which needs the focus. Opening a section and a cut assumed that they could first run all waiting input, which a table command blocks.
- **Fix:** Without the focus, those keys are applied to the model. A section opens after the waiting input has run, and such a cut is refused.
- **Test:** `waiting-input.spec.ts`.
- **Lines:** See [the later fix](unfocused-line-key-erases-paragraph.md).
