# An undo of several keys dropped a colleague's value

- **Found by:** a developer (a model), with a new correction in `MarkedValueTest`.
- **Symptom:** One author typed "2 " before 120, and another made it 2120. The first one's undo gave 120, with no conflict.
- **Cause:** After its first step the text equalled the hidden side, which closed the conflict. The next step removed the 2.
- **Fix:** An undo closes equal sides only after its last step.
- **Test:** `MarkedValueTest.undoAfterTheMergeShowsTheOtherAuthorsValue`.
