# Undone moves still acted

- **Found by:** an independent tester of the merge rules (a model).
- **Symptom:** Four moves and four undos beat a colleague's move or deletion. The undo of a losing move was skipped, and the move
  applied once the winner undid theirs. One user's third redo was skipped.
- **Cause:** An undo whose earlier placement was pruned wrote a target and left the undone one, and its redo was judged as the
  undo of an indent.
- **Fix:** Such an undo removes the undone target, so the last undo withdraws all, and records a `RepeatMove`. A losing target is
  withdrawn.
- **Test:** `OverriddenEditTest.undoneMovesChangeNoConcurrentResult`, `bothConcurrentMovesCanBeUndoneInAnyOrder` and
  `oneAuthorsMovesCanAllBeUndoneAndRedone`.
- **Cost and limits:** A node keeps one more placement. Undos that return to the same process's own pruned move still write a
  target; a conflict is listed then.
- **Open:** A rejected move stays rejected, and listed, after the undo of the move that it crossed, if anyone has moved or deleted
  a node meanwhile (`unrelatedEditDoesNotKeepAMoveRejected`). Retiring only the rejections that an edit can affect passed that
  test and the property tests. It was taken back, because `deleter_saw_it_inside` assumes that a deleter's state has no rejection,
  and the Lean comparison checks that.
