# A redone paste opened a conflict

Found by an independent editor tester (a model). One user pasted two lines inside a warning, undid and redid
that, and got a `changed_order` conflict.

Cause: The undo of a text split removes its crossing, and the redo writes a new one. The children that were
inserted between the parts had seen only the old crossing. Any split and insert showed it.

Fix: A redo that restores a node records it as having seen the new crossing of a split that its author knew.
No merge rule changes.

Test: `RegroupingTest.redoOfASplitAndOfAnInsertBetweenItsPartsOpensNoConflict`, and `pasted-values.spec.ts`.
