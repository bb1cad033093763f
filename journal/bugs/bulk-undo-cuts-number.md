# A bulk undo turned a retyped 125 into 12

- **Found by:** an independent tester (a model).
- **Symptom:** An inserted step elsewhere contained a 5, and stayed because a colleague had changed it. The last erased digit was then removed again.
- **Cause:** Any restored text counted as moved into a kept paragraph that contained it, and only that one keystroke was repeated.
- **Fix:** It counts as moved only if the paragraph was created with exactly that text, and the adjoining keystrokes are repeated with it.
- **Test:** `PartialUndoTest.keysAreNoMovedTextOfAParagraphThatContainsThem`.
