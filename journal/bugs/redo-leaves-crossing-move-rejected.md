# A redo leaves a crossing move rejected (open)

- **Found by** the intention checker (`nesting`, `structure`).
- **Shows:** the undo of a move lets a concurrent move apply, which gets a third one rejected. After the redo, the third stays rejected,
  listed as `rejected_move`.
- **Cause:** the redo, like any move, retires the rejected candidates (`TreeEntries.skipRejectedCandidates`).
- **Test:** `KnownTreeFaultsTest.redoRepeatsCrossingMoves`.
- **Attempt:** a redo that retires none passed four of the five seeds; `nesting` 8536464 still failed. It was not kept: it can also
  apply a colleague's unrelated rejected move (by reading), and was not run at volume.
