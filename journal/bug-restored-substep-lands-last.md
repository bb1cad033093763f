# A restored substep landed last after its step was joined

- **Found by** an independent tester of recent fixes (a model).
- **Showed:** in `P(Q(e f) g)`, delete f, join Q to P, and undo the deletion. The result was `PQ(e g f)`, with no conflict.
  A second join, and two concurrent undos, reordered substeps too.
- **Cause:** the position in the host was derived only from later siblings of the same parent, and got a new key.
- **Fix:** the node also precedes the children of later joined steps, and the former later siblings of its joined ancestors. It takes the
  key prefix of the join if a neighbour has that.
- **Test:** `SubstepTest.restoredSubstepKeepsItsOrderAmongChildrenOfOtherSteps` and `concurrentlyRestoredSubstepsKeepTheirOrder`.
- **Failed attempt:** listing the joined steps after the undo found none, as the restored child suspends the join.

## Open

`KnownOrderFaultsTest` has both. Neither lists a conflict.

- A split at the joined offset separates Q again and leaves e and g in P, so f returns after them. Moving f to the previous sibling, if Q
  has a join entry and a later sibling there has the join's key prefix, did not change the result. Why was not examined.
- After a join to the parent no key has the prefix, so adjacent substeps that two people restore concurrently can swap. No fix was tried.
