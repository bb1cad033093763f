# The conflict index omitted open conflicts, also after a restart

Two independent testers (models) found these on real peers. In both, the index moved between two states without all of their differences.

| Symptom | Cause | Fix | Test in `ConflictIndexPropertiesTest` |
| --- | --- | --- | --- |
| After the release of a checked state, that peer listed no conflict that had arrived since the check, and called its section approved. In the other order, the release recorded the present conflict count. | A copy of an earlier snapshot got the present position in the change log. | It keeps that snapshot's position. | `copyOfAnEarlierSnapshotHasItsConflictsAndLeavesThePresentOnes` |
| A peer that edited and listed conflicts during a catch-up omitted some afterwards. | The switch to a fork undoes the edits since the fork began, and only their repetition was logged. | The switch also logs the undone changes. | `conflictThatAnEditHidesDuringABulkMergeReturnsWithTheMerge` |

Both tests failed before. The second fix repeats the searches of the edits that were made during a merge.
