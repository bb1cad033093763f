# Open: a queued row or column inside a merged cell gets an unseen value

- **Found by:** an independent tester (a model).
- **Symptom:** 25 spans two rows. Ann's "Insert row below" waits in the browser while Ben changes 25 to 12. Then 12 spans three rows, with no conflict. `insertColumn` does the same.
- **Cause:** `TableCommand` ignores the `base` of an insertion, so its author counts as having seen the present value.
- **Considered, not built:** Refusing the insertion through `ChangedCells`, as for `setSpans`. The edits that are queued for the new cells would lose their target, and the check has [its own gap](queued-merge-after-own-edit-spreads-value.md).
  Passing the base to the edit, as a deletion does, has the [known obstacle](delayed-value-spreads-over-merged-rows.md) that the command's own pins are later than that base.
- **A fix needs:** Slot records for the new row or column that name the value at the base version, so that the conflict of the offline case follows, and a base that covers the author's own pins.
- **Test:** `QueuedTableCommandTest.insertionIntoACellWithAnUnseenValueIsRefusedOrListed` is expected to fail. `ownQueuedCommandsApplyWithoutConflict` must keep passing.
