# A revert and its undo changed an attribute after concurrent removals

- **Found by:** a property test.
- **Symptom:** A removed hull mark returned, or a restored one stayed removed, only because a third person had reverted an edit and undone that.
- **Cause:** An undo chose the retractions to revoke by their values, not by its edit, so the pair did not cancel. And a change removed the hidden values too, which its revert then took for values that the author had seen.
- **Fix:** An undo revokes exactly the retractions and revocations of its edit, and an edit leaves hidden values alone.
- **Test:** `ValueUndoPropertiesTest`.

| Rule | Failing histories of `editThatIsRevertedAtOnceChangesNoResult` |
| --- | --- |
| Before | 21 of 30,000 |
| Revoke the edit's entries before the values change. A revert reads the steps in order, and missed the removed value. | 163 of 30,000 |
| Revoke them after that, and leave hidden values | 7 of 30,000 |
| Also for hidden values, but not in an undo that changes nothing | 1 of 100,000 |
| The undo of a first value is a removal, also beside a concurrent value | 0 of 200,000 |

Revoking exactly made 8 of 30,000 histories without any removal end with no value. An undo that would leave none, although its edit had one before, is now skipped: 0 of 200,000.

- **A sibling,** found by the intention checker (seed 806767 in `SideRangeSeedsTest`): the separation of a joined text replaced its mark without a retraction, so a concurrent change and its undo brought that back. It now writes one.
- **Cost:** A hidden value stays until its retraction is pruned.
