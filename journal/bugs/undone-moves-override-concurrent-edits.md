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
- **Rejected moves:** Any move or deletion retired all rejected moves, so one stayed rejected after the undo of the move that it crossed. Now only
  a change above or below a rejecting node does, or any while more than 16 nodes reject (`unrelatedEditDoesNotKeepAMoveRejected`).
  `deleter_saw_it_inside` assumes no cycle above the deleted node only; the Lean comparison now checks exactly that.
- **Large deletions:** A marker named at most 2,048 descendants, so an undone move survived a larger deletion. The limit is now 524,288
  (`undoneMoveDoesNotSurviveALargeDeletion`). The marker of 402,000 nodes takes 402 KB.
