# Ctrl+Z after an unanswered command erased earlier typing

- **Found by:** an independent tester (a model).
- **Symptom:** "Replace all" and Ctrl+Z, while the peer was stopped or busy, kept the replacement and erased a saved sentence in another section. Ctrl+Y did nothing.
- **Cause:** A command of the shell became an undo step only with its reply. So the undo took the step before it, and the late step cleared the redo stack.
- **Fix:** The step begins with the request (`Workspace.trackEdit`), and its undo waits in the queue for the reply. While a command still reads the peer, or stores a picture, an undo is refused with a notice: that command may yet wait for the queue or ask a question, so an undo that waited for it could deadlock. A Ctrl+Z that has waited in the outline reverts no later typing.
- **Test:** `web/tests/shell/undo-order.spec.ts`.
