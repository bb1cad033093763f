# A restore retained a concurrently deleted parent with no conflict

- **Found by:** an independent tester of the merge rules (a model).
- **Symptom:** One engineer restored a substep while another deleted its step. The step was retained, and nothing was listed.
- **Cause:** A node at its initial position is exempt from `moved_while_deleted`, as its author may have restored it under a parent that they saw deleted.
- **Fix:** A restore under a live parent records that (`Restorations`), and is not exempt.
- **Test:** `SubstepTest.restoreUnderAConcurrentlyDeletedParentIsListed`.
- **Cost:** One more entry for each restored node.
