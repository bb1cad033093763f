# A refused command emptied the redo stack

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** After Ctrl+Z and an outline command that the peer refused, Ctrl+Y had nothing to redo.
- **Cause:** A regression of [undoing a pending command](undo-of-pending-command.md). The command's step begins before the reply, and a new step empties the redo stack.
- **Fix:** The emptied stack is kept until the next step begins, and returns if the command is refused while it is the last step.
- **Test:** “a refused command keeps the step to redo” in `web/tests/shell/undo-order.spec.ts`.
