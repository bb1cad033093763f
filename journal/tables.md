# Column identities

## Problem

With cells matched to columns by index, a row added during a concurrent column insert puts its
values under the wrong headings. Repair edits are no answer: every peer would emit them.

## Options

The first two were rejected by working through cases, and not built.

1. **A `colspec` node for each column, in column order.** Most tables have none, so the first column
   edit must create them all. Two peers that do so concurrently create two unbroken runs, such as
   `1 X 2 3` and `1 2 Y 3`. Removing duplicates by name gives `1 X 2 3 Y`: Y is misplaced, a move
   within the second run is lost, and one peer's copy revives a column that the other deleted.
2. **The column order in one attribute.** One of two concurrent column edits loses.
3. **One attribute for each changed column (chosen).** An original column's id and default position
   are its number, so nothing has to be created or agreed on first. Inserting or moving a column is
   one operation, whatever the number of rows. Undo and conflict listing come from attributes.
   Positions are random decimals in the gap, so that two peers do not tie.

## Details

- Deleting a column deletes its entries, so that they are restorable and concurrent typing is
  listed. That would shift the unnamed entries after them, so the planner first writes each entry's
  column into it. Two peers write equal values, which is no conflict.
- Wrong guess: that this pinning is invisible. Two peers deleting different columns of a 2 by 3 table
  got four `edited_while_deleted` conflicts, as each had pinned the entries that the other deleted.
  Attributes that start with `keel-` no longer count as late edits.
- Entries take their own slots first, and spans grow only over free slots. A merge can shorten a
  span but cannot hide a value.
- A row with an unnamed entry for every column ignores row spans from above, as its author cannot
  have known them.

## Evidence

`TableTest` runs 300 seeded histories of 30 random commands on three peers. In each, every visible
value is in the column that it was typed in, the cells tile the rectangle, and the grid is unchanged
when it is written with `CalsAttributes` and read again.

In a one-off check, 159 CALS tables from public DocBook, DITA and S1000D documents (483 spanning
cells) read with no entry lost, no two entries in one cell and no row span shortened. Four declare
a wrong or non-numeric `cols`, so the width follows the colspecs and entries.

## Long tables

In 20,000 rows of 4 columns, every command read all cells, and most pinned all 80,000 in one edit. Times are from click to
"Saved" under the usual load, with both peers and the browser on four cores of a busy machine; each cell has three runs.

| State | Insert a row, ms | Delete a column, first and later, s | Its undo, s | Worst other save, ms |
| --- | --- | --- | --- | --- |
| Whole table, one edit | 883 to 1,827 | 3.0, 1.0 | 0.1 to 0.2 | 1,729 |
| Slices of rows; edits of 256 operations | 110 to 168 | 7.1, 3.8 | 5.3 to 6.2 | 372 |
| Child ids created on demand; no page read between the parts of an undo | 165 to 210 | 5.8, 1.9 | 1.8 to 2.1 | 439 |

- Deleting a column and undoing that became slower. It is the price of not blocking: each small edit waits for its own `fsync`
  and is sent to the page as an event, where one large edit was only a reset.
- We expected the edits to delay other saves. A profile showed the event loop mostly idle and 9.3 s of young collections in
  65 s, caused by lists of 20,000 ids for each slice and page read. The third row brought that to 5.6 s in 50 s. Its worst
  save follows a full collection.
- Pinning only nearby rows would be unsound under the old layout rule: after concurrent row deletions a new span could land
  on an unpinned row and shift it. So a pinned entry's span no longer displaces anything, and a command pins exactly the
  rows that spans join to its own.
- Hiding a deleted column's entries without deleting them would make that command one operation. It was rejected, because
  search and the JSON export would still show them.

## Deleting a column

Deleting a column pinned every entry of the table. In a row without spans only two need it: the deleted entry, which must
find its column when it is restored, and the next one, from which the rest count. Planning a slice, applying it and its
`fsync` also ran in turn, in edits that were half full.

One fresh peer with the `long_table` manual gets `POST /tables/{id}/edits`, and an undo after each command. Another client
saves every 5 ms. All share three cores at a load average of 20 to 30. Seconds, in three alternating runs:

| State | Column 1, cold | Column 1 again | Then column 3 |
| --- | --- | --- | --- |
| All entries pinned (`c99376b`) | 2.50, 2.55, 2.55 | 1.32, 1.27, 1.45 | 1.14, 1.00, 0.88 |
| Two pins a row, each entry decoded once (`7333345`) | 1.52, 1.53, 1.72 | 0.63, 0.68, 1.06 | 1.55, 1.56, 1.78 |
| Full edits, planned while the previous ones are saved (`abce98d`) | 0.92, 1.21, 1.35 | 0.79, 1.02, 0.82 | 1.29, 1.05, 0.95 |

Fewer pins make the first command faster and a later one on another column slower, as it now writes its own. The repeated
command writes no pins, so the last change cannot help it. An undo takes 0.2 to 0.6 s. The other client's saves have a median
of 2 to 4 ms, and a worst case of 20 to 123 ms.

The command reads 100,000 nodes and makes up to 60,000 operations, so it stays linear in the rows. In a profile of those three
commands and their undos before the last change, the event loop had 40% of the CPU time, planning 24%, syncing 10%, the collector
10%, the compiler 8% and checkpoints 8%. Only hiding the entries, rejected above, would make it constant.
