# Two rules of the simulator rejected valid runs

| Seed | Report | Cause | Rule now |
| --- | --- | --- | --- |
| 50051113, 60050612 | A peer joined again without a received edit. | The edit was salvaged, and waited for earlier ones that were [destroyed with a table and its spare](destroyed-table-hides-joiners-edits.md). The rule used the author's dependencies, which no receiver knows. | At the join, a received edit may wait for an edit of the destroyed table that was in the first state which showed it. The final check is unchanged. |
| 36004727 | An undo removed an unrelated node. | A move into the part of an undone split had split it off again, inside a deleted node, where `LocalEditChecker` saw no change. | The undo of a move into the hidden part of an undone split may remove that one node. |

These seeds pass with these rules on the unchanged product. `TableSpareTest.editBehindADestroyedTableReturnsWithTheEditsOfThatTable` and
`OverriddenEditTest.undoOfAMoveIntoAnUndonePartRevertsItsSplit` have the histories.
