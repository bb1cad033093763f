# A drag during a colleague's split moved only the first half

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** The chapter's sections changed their order, with no notice.
- **Cause:** The move did not compare the chapter with its state at the start of the command.
- **Fix:** A drag and Move to read the node when they start, and ask if its last child has left since.
- **Test:** `web/tests/page/seen-state.spec.ts`.
- **Cost and limits:** A base version from the start of the drag was rejected: the outline stays live, so the destination is seen
  in a later state than the source.
