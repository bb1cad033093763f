# Open faults of structure and tables

The intention checker and independent testers (models) found these. Each has an expected failure in `KnownTreeFaultsTest`, or in a test that names this file.
[Earlier attempts](steps-change-order-silently.md) concern an empty column, a redone insert and a redone move.

| Fault | Attempt | Result |
| --- | --- | --- |
| The deletion of a retained section ends the conflict of a hidden insert, once the inner deletion is undone (8049108, 11012909). | Leave hidden late edits out of the deleter's context. | Both seeds still fail. |
| A redone substep follows the text of an undone split (8366128). | Let the undo of a split record a join instead of removing its crossing. | The seed still fails. |
| An undone move retires a rejected move (8233810). | Retire rejections only if the rejected node itself moves. | A local indent or outdent then breaks the rule for local commands, also in seed 40001206. |
| Two deletions divide a merged cell (12013964, 20020109). | Copy the cell into the first row that was not inserted. | Both pass, but one user's inserted row loses the value. Copies that differ [are listed](copied-cell-misses-change.md) instead. |
| A delayed warning before a step that left over 16 moves ago is not listed. | Keep every departure. | The test passes, but a parent grows with each move, and 6,000 moves took twice as long. |
| The undo of an unseen deletion escapes a delayed deletion of the section, as a listed conflict. | None built | The undo cannot fix it: the marker equals that of a deleter who had seen the first deletion, and then the step must return. The deleter would have to name its deleted descendants, which are in no child list, so each deletion with a `base` would scan the index of the memory area. |
| Several overlapping indents and undos reorder steps (8441949 and others). | None for these seeds | [Other fixes of the order](restored-order-is-wrong.md) did not close them. |
| A reused row that is restored after a column command has the former columns. | None | Counting deleted references would refuse column commands for good. |
| The copy in a moved row keeps a concurrently deleted column, marked as retained. | None | |
| A joined paragraph that is separated misses a concurrent change of its host's attribute, with no conflict. | A separation acknowledges the changes that its author saw. | [Fixed](../resumed-joins.md). |

The delayed warning and the overlapping indents were [fixed later](../order-detector.md).

Interleaving at deep nesting has no test: it did not show at 501 to 601 nested inserts, or after 100 splits. At 800 nested inserts, the insert is refused.

The faults of tables were [fixed or listed later](../merged-cells.md).
