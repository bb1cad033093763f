# An undo while Keel was stopped kept the old value

- **Found by** an independent tester (a model).
- **Symptom.** Ctrl+Z after " Set 40 Nm." and then " Set 55 Nm." gave both sentences, and a conflict with the user's own undo.
- **Cause.** A queued undo had no preview, so the next keys described the text before it.
- **Fix.** Once input no longer waits for the peer, the undo of plain typing is previewed. Any other undo gets a notice, because only the peer knows the restored characters.
- **Test.** `undo.spec.ts`.
