# Slot records: one last check for merged cells

## Problem

Merged cells were fixed case by case, with a witness attribute or a guard for each pair of commands, and each tester found another pair.
`UncoveredSlots` needed a visible part of the cell, and no check asked who had seen a row under a *value*. So a restored row took a later value,
and a row lost its value when the last part of the cell was deleted concurrently.

The invariant: a slot shows a merged value only if someone put it there while seeing that slot, and loses it only to someone who saw that. Otherwise a conflict names its row.

## Design

`SlotRecorder` compares the grid before and after each local edit, around the rows that it touched. It writes a new kind of entry, which no export shows:

| On | The record says | Written by |
| --- | --- | --- |
| a row | one slot showed this span with this content hash, or was released from it | an edit that changes the slot, or first changes a row near it |
| an entry | its latest typist saw these rows and columns, and left this content hash | each edit of its content |

`SlotConflicts` lists a slot whose content no record has, and one that lacks a span which nobody released. An undo, revert or restore chooses no slots:
it keeps the former hash of a slot that it covers again, and releases only the slots that the undone edit had added.
Its entry record has only the slots of the undone edits' records, and that of a delayed request only those of its base version (`SeenSlots`).

## Options (reasoned, not built)

| Option | Why not |
| --- | --- |
| Attributes instead of a new entry | They appear in JSON Lines, conflict as attributes, and are reverted. |
| Only row records, rewritten by each key | A key would change every row of its cell. |
| Row records that the first key turns into a wildcard | It cannot tell typing during a row's deletion from typing after it. |
| Only entry records | A loss would have to be found from a deleted entry, and each copy would need the records of its sources. |
| Records on the table | Each key in the table would repeat the check of all its cells. |
| Repair the slot instead of listing it | The state has only the hash of the former value, and no peer emits a repair edit. |

## What the property test found

`SlotPropertiesTest` runs 16 steps on two or three peers. Its oracle reads only the grids that the authors saw. The first version of the rule failed 23 of 1,500 histories.
Most of those and of later failures were faults of the oracle; these were real:

- The conflict of `UncoveredSlots` named only the first row, and suppressed the new one. It now names all.
- Deleting the first row closed an open conflict, because a copy's own slot counted as seen. The copy now keeps it.
- **Wrong guess:** that a slot is safe if its row and its column have each been seen with the value. One author adds a row, another a column, and an existing empty slot gets a torque.
- Two entries in one cell were exempt as competing copies, also if they came from different spans.
- Undoing a merge of columns released the rows that it cut off, because their slots had never changed. Only the slots that the undone edit had added are released now.
- An empty merged cell had no records, so a concurrent value spread unnoticed. A slot that no edit had changed counted as seen also by the typists of a copy.
- [A row without entries](bugs/moved-row-without-entries-loses-value.md) lost its value when it was moved.
- The check read only the rows of the cell. It missed a column that another row retains, and one whose declaration followed a row.

The final rule had no violation in the 16,000 histories from seed 205,000.

## What it replaced

The witness `keel-extended`, the writing of `keel-covers-ID`, and the analysis of attributes by which `NarrowedCells` found the cells that lost slots.
The guard itself stays, as a skipped undo is better than a listed wrong value. `UncoveredSlots` and `RowCopies` stay, because the edits of released formats have no records.

## Cost

- More conflicts, each of them a slot that nobody saw so: a merge, or an inserted row or column, against a change of the value; a merge against a value in its way; a resize against another in the other direction.
  In 2,000 histories of the intention checker from seed 510000000, with live clocks, `tables` ends with 1,447 conflicts instead of 1,414, and `spans` with 1,124 instead of 1,009.
- An edit of a released format has no records. If it races with a command near its merged cell, a correct slot can be listed.
- A key in a merged cell writes one record with the ids of its rows, and reads the rows around it twice: about 285,000 method calls in a table of 400 or of 1,600 rows (`SlotCostTest`).
- A column that is retained only by a row over 128 rows away is not checked.
