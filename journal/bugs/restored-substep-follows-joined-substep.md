# A restored first substep followed the next one with no conflict

- **Found by:** an independent tester of the merge rules (a model).
- **Symptom:** Delete the first substep, join the second to the parent, and undo the deletion: the two changed their order.
- **Cause:** A join to the parent recorded no crossing.
- **Fix:** It records one over the keys before the joined child. Resolving a `changed_order` conflict of a join now separates the text.
- **Test:** `SubstepTest.substepThatReturnsAfterAJoinToItsParentIsListed`.
- **Cost:** One more entry for such a join.
