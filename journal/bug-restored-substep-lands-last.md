# A restored substep lands last after its step was joined (open)

- **Found by** an independent tester of recent fixes (a model).
- **Showed:** in `P(Q(e f) g)`, delete f, join Q to P, and undo the deletion. The result is `PQ(e g f)`, with no conflict.
  Before a restored node followed its parent's join, the order was wrong too, but usually with a conflict.
- **Cause, by reading:** `MoveOperations.restoreInHost` and `Placements.findPositionBeforeFormerSuccessors`.
- **Test:** none, and no fix has been tried.
