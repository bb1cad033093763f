# An undo dropped a mark inside an equal one

- **Found by:** an independent tester of the marks (a model).
- **Symptom:** The 3 of 10^(2^3) was erased and retyped. The undo gave 10^23.
- **Cause:** The undo took the outer mark for a resized version of the inner one, and so restored nothing.
- **Fix:** A mark that also covers text older than the inner one is another element, as a resize adds only newer text.
- **Test:** `MarkedValueTest.undoRedoAndRevertOfOneCorrectionAreExact`, with `listNestedValues`.
