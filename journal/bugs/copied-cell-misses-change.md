# The copy of a merged cell kept an outdated value

- **Found by:** an independent tester of the fixes (a model).
- **Symptom:** One engineer deleted the first row of a merged 150 while another erased its 1. The other rows showed 150, with no conflict.
  So did one deleter's copy, if another had inserted a row, copied the cell into that and changed it.
- **Cause:** An erasure in a deleted node is no conflict, and only the copies of one row were compared.
- **Fix:** A copy is a `concurrent_split` conflict while it differs from a source that has changed since, or from such a second copy.
- **Test:** `RowMoveTest.erasureDuringTheDeletionOfFirstRowsIsListed`, `copiesOfTwoDeletersInDifferentRowsAreListedIfTheyDiffer`.
- **Cost:** A deliberate difference must be dismissed once.
