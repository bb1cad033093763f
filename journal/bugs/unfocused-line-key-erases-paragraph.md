# A waiting Shift+End, Delete erased the later lines of a paragraph

- **Found by:** an independent tester (a model).
- **Symptom:** If the focus left the page while those keys waited, they erased up to the paragraph's end. Ctrl+Backspace after "Nm." erased the word too.
- **Cause:** [The replay without the focus](waiting-input-needs-focus.md) took a paragraph for one line, and skipped punctuation.
- **Fix:** It finds lines by their coordinates, and counts a run of punctuation as a word. A first version put End before the space at a line wrap. The browser puts it behind, so the replay remembers the caret's side of the wrap.
- **Test:** `waiting-input.spec.ts` compares nine key sequences with the browser's own result.
- **Limit:** Consecutive Up and Down keys do not remember the first one's column.
