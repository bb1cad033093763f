# 50,000 histories of each table workload

The first seed, 200,000,000, was chosen beforehand. No rule of the checker changed.

    bin/keel-intentions --threads 3 50000 200000000 tables spans

| Workload | Live, before | Offline, before | Live, after | Offline, after |
| --- | --- | --- | --- | --- |
| `tables` | 2 | 2 | 0 | 0 |
| `spans` | 3 | 3 | 2 | 2 |

None of the violations had a conflict, and none lost a value. `TableSeedsTest` has their seeds.

## Fixed causes

| Seed | Cause | Fix |
| --- | --- | --- |
| `tables` 200031769 | A value retained a column whose insertion was undone, and that column ended a later span. `UncoveredSlots` read only the span's rows, where the column does not exist. | It reads the whole table if the pin of such a column lies within the cell, and lists the slot. Doing so for every changed span was rejected on paper: each edit of the table would repeat those reads. |
| `tables` 200025937 | A resize deleted the empty entry that had ended a cell above. That cell took the slot, so the resize showed no effect until the other span was undone. | The resize is refused, and names the other cell. Shortening that cell instead would decide a resize that its author did not request. |
| `spans` 200023605 | A column move replaced the list of the column's spans by the visible ones. After the undo of a row deletion, the restored cell lacked that column. | The list keeps deleted spans, so the slot is a conflict. |

## Remainder

In `spans` 200008970 and 200006025, an undo and concurrent edits divide a cell into two parts. The last action is a resize that narrows one part, and
the reported slot is one that this resize removed. Its author sees that result at once, and the other slots keep their values.

The rule exempts a resize, but compares rows and columns separately for all parts together. The other part still covers the column, so the exemption misses.
The rule now also exempts exactly the slots that a resize removes, and accepts both histories.

200006025 also showed a fault that no rule reported: the resize to one row gave two. `SpanRows.markRows` leaves a row with a copy to that copy, but here the copy is in another column.
The imported cell covered that slot with the same value, so it showed no value where no author saw it.
`SpanRows.endSpanAtCopy` now marks that row, and the workload checks the extent after each resize.
