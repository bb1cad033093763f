# A queued paste of a step that was cut before a reload landed last

- **Found by:** a developer (a model), by reading; then reproduced in the browser.
- **Symptom:** The step came last if a colleague had meanwhile indented the step at the caret.
- **Cause:** Only the memory of the cutting tab had the version that covers the cut nodes, so the move named none.
- **Fix:** The stored cut has that version.
- **Test:** `seen-state.spec.ts`, "a queued paste of a step that was cut before a reload …".
