# One author's redo skipped a move, and so reordered steps

- **Found by:** an independent tester of the editor (a model), with random keys; minimized by replaying the requests.
- **Symptom:** After undoing and redoing everything, a step stayed in the previous list, with the notice that someone had changed
  it.
- **Cause:** The redo of a split can give a node a new key, and the redo of a later move required the old one.
- **Fix:** That redo also applies if its own author has given the node its position.
- **Test:** `RedoAfterJoinTest`.
- **Cost and limits:** A redo now also overrides the same author's move since the undo.
