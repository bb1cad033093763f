# A restored substep landed last after its step was joined

- **Found by** an independent tester of recent fixes (a model).
- **Showed:** in `P(Q(e f) g)`, delete f, join Q to P, and undo the deletion. The result was `PQ(e g f)`, with no conflict.
  A second join, and two concurrent undos, reordered substeps too.
- **Cause:** the position in the host was derived only from later siblings of the same parent, and got a new key.
- **Fix:** the node also precedes the children of later joined steps, and the former later siblings of its joined ancestors. It takes the
  key prefix of the join if a neighbour has that.
- **Test:** `SubstepTest.restoredSubstepKeepsItsOrderAmongChildrenOfOtherSteps` and `concurrentlyRestoredSubstepsKeepTheirOrder`.
- **Failed attempt:** listing the joined steps after the undo found none, as the restored child suspends the join.

## Further causes

- A split after the join left the former siblings in another node than the host of Q. The node now goes beside its nearest former sibling in any
  connected text (`RestoredChildPosition`; `SubstepTest.restoredSubstepKeepsItsOrderAfterAJoinAndASplit`).
- After a join to the parent no key had the prefix, so two concurrent restores could swap. The prefix is now derived from the neighbours alone
  (`concurrentlyRestoredSubstepsKeepTheirOrderAfterAJoinToTheParent`).
