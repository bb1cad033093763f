# Merged cells: copy or move

## Problem

Deleting the first row or column of a merged cell copies its entry. Seven expected failures were attributed to those copies, and
the plan was to move the entry instead. 0.1.0 did so, until `cd081616`.

## Moving was built, and shows wrong values

[`merged-cells.patch`](merged-cells.patch) applies to `660d29ed`. It moves the entry to the next row, or names its next column. The plain move is that patch without `MOVED_CONTENT`, on `bb863c6c`.
Violations of the intention checker, from seed 70000000 with live clocks:

| Design | Histories of each workload | `tables` | `spans` |
| --- | --- | --- | --- |
| Copy (`b50e2735`) | 50,000 | 0 | 0 |
| Move | 20,000 | 19 | 31 |
| Move only a cell without a `keel-columns` list, so one that no command has resized; copy the others | 20,000 | 0 | 22 |

All but three are "value in another row or column". In these scenarios M8, M10 and M12 share the value 50, and A deletes the row M8:

| B, concurrently | M10 with a copy | M10 with a move |
| --- | --- | --- |
| Types 55 for M8, not having seen A's merge | 50; the 55 is listed | **55, with no conflict** |
| Splits the cell, and types 55 for M8 | 50; the 55 is listed | **55, with no conflict** |
| Types 55 in the merged cell | **50**; the 55 is listed | 55 |
| Deletes the table's body | Deleted; listed | **The body returns with only 50**; listed |
| Deletes the row M10 | **M12 lacks the value**; listed | **The row returns with only 50**; listed |
| Deletes the column | **The column returns**; now listed | **The column returns**; listed |
| Deletes M8 too, and types 55 | 55; the other copy is listed | 55; the two moves are listed |

The wrong guess was that an entry stands for the same slots to all who type in it. A merge or split changes its slots and keeps its id.

### Why not a move, with a conflict for a concurrent edit

The patch also records the content that the deleter saw, and lists a conflict whenever the entry differs from it, so after later typing too.
In the same 20,000 histories of each workload, "value in another row or column" remained 19 times in `tables` and 31 times in `spans`, which also had
8 of "slot without its merged value". Those were not traced. The objections below, and the next variant, were reasoned and not measured.

- It would still print 55 for M10, where nobody saw it, until someone reviews the conflict. That breaks P7 and the checker's rule, which
  no conflict excuses. A copy's worst case is a value that its deleter did see in that row, with the correction listed.
- If A then types 65 for M10, the two values are sides of one text conflict, although they belong to different rows. One choice gives M10 the torque of M8.
- A moved node survives unseen deletions (P6), so deleting a row would revive a colleague's deleted table or chapter.
- Little code would go. A row that is moved out of a span, and a cell that is restored around a new row, need a second entry. Stored copies
  need their redundancy rule, conflicts and reverts.

A move that an unseen edit overrides would leave the entry in the deleted row. The other rows would then be empty, and A's 65 deleted
too. It would also make a placement depend on the text of a subtree.

## The faults had four other causes

| Cause | Fix | Tests |
| --- | --- | --- |
| A column existed only while an entry named it, and a command pinned it only if it removed the last such entry that it saw. | Each command that removes entries pins all undeclared columns. Two special cases are gone. | `TableSeedsTest` |
| A revert retracted the redone deletion of a column, but not the redone deletions of its entries. | That attribute has no retraction. | `DeletedColumnTest` |
| Redundant copies were compared within one row. | An equal copy below an inserted row's copy is omitted, and the next change deletes it. An undo that would restore a source beside its copy is skipped. | `MergedCellTest`, `TableSeedsTest` |
| The grid shortened a span silently. | One detector, below. | `UncoveredSlotTest` |

Dropping the retraction first broke `spans` 70017031: the undo of a retained column's second deletion revived the first. A deletion now adds
its value without replacing others.

## One detector for a slot without its value

The checker only asked whether a value was in a wrong slot. A new rule asks whether a slot has lost one with no conflict. It failed in 56 of 3,000
`tables` and 73 of 3,000 `spans` histories, mostly with one command for each author: a merge against an insert, a move or a value in its way,
or the deletion of a first row or column against an insert after it.

`UncoveredSlots` lists a missing cell whose row and column both name a span. It replaces the markers `keel-separated` and
`keel-continues-merged-cell`, which each served one pair of commands; the first also listed a conflict where the grid was right.

| Step | Violations of the new rule |
| --- | --- |
| Before | 129 of 6,000 |
| The detector; a copy keeps its source's deleted columns | 7 of 16,000 |
| A column move keeps them too; a resized copy is shown rather than an equal one; a column that another row retains counts | 0 of 40,000 |

- Removing `keel-covers` too failed: if a cell that has become single is deleted, no visible entry is left to examine.
- The first version listed correct tables, because the row of a span's first entry has no pin and was not read.
- The undo of a column's deletion divided a cell around a row that had already interrupted it (`tables` 71021856). The deletion now pins that row.
- New seeds, from 71000000, then had 11 violations of the rule in 50,000 `spans` histories. Most were a resize of the source that its copy missed. The others were the resize of a
  copy that an undo deleted, a span from above the rows that were read, and a column that only one part of a divided cell covered. All are listed now.
- A resize at first deleted every omitted copy, also one with a listed value (`spans` 72012003, the only violation in 30,000 further histories of each workload, with offline clocks).
- The rule is coarse: any conflict other than one of text excuses a history.

**Cost.** Only copies, and cells whose rows or columns a command has changed, are examined. Each reads the attributes of 64 rows in both directions, and
the entries of its own rows. A cell that was merged across a deleted column reads its whole table. With 1,000 examined cells in 2,000 rows, the first
list of conflicts in a cold JVM took 0.9 and 1.0 s instead of 0.1 s, and one after an edit about 1 ms instead of 0.6 ms, on a heavily loaded machine.
A cell that only earlier releases have changed is examined only if it is a copy.

## What stays, as listed conflicts

- **A copy retains a concurrently deleted column.** Omitting it would leave a visible value outside the grid, which the checker forbids. Deleting the column again closes it.
- **A second deleter's outdated copy** [stays in the tree](bugs/undone-cell-value-stays-in-tree.md) until its conflict is dismissed.
  That is also the one violation left in 50,000 histories of each workload from seed 71000000 (`spans` 71035547): the checker accepts an omitted copy only if typing has replaced its value everywhere.
- **A count that 0.2.0 has lowered** [can cover a row too many](bugs/upgrade-drops-span-change.md). The grid cannot tell, but a conflict may read the deleted row's markers (`FormatTwoResize`).
  A deletion by 0.3.0 has not recorded that row, and is not listed.
