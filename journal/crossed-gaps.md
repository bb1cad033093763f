# Order under indents, headings and splits

## Problem

Between two consecutive texts there is one gap on each level of the tree. An indent, an outdent, a new heading and
Enter in a step keep the order that their author sees, but pass some of those gaps. Whatever a colleague has put there
changes sides: a warning lands after its step. The intention checker missed this, because any move excused a change of
order. With these commands as a workload of their own, 900 of 5,000 histories changed the order with no conflict.

## Options

| option | result |
| --- | --- |
| An insert follows its moved successor | Rejected on paper. A parent would depend on sibling keys, which changes cycle resolution and its proofs, and a step that is moved on purpose would take along whatever happened to precede it. |
| Each insert marks its two neighbours | Rejected on paper. It misses a neighbour that either author has deleted, and a marker on a neighbour costs a record rewrite for every insert and move. |
| Every move records the gap that it leaves | Rejected on paper. Each parent that ever lost a child would be read by a listing of conflicts. |
| **Only a move that passes no content records the gaps that it passes (chosen)** | Ordinary inserts and moves write nothing. A node that is later put into such a range records that its author knew. Any other node there is compared with the moved one, and is a conflict if it is on the wrong side. |

Such a move also takes the nearest key at its destination, so a concurrent append there needs no conflict. The editor
orders the moves of an outdent so that each passes no content.

## What each change gained

| change | histories with a silent change of order |
| --- | --- |
| None | 900 of 5,000 |
| Crossed ranges | 83 of 5,000 |
| The undo of an indent is skipped if it would pass content; a child keeps the text boundaries around it | 32 of 4,000 |
| Joins and their undo cross ranges too; an indent into a concurrently moved step is listed | 20 of 6,000 |
| Section boundaries in a crossed range, and concurrent splits of one text | 11 of 12,000 |
| The redo of an insert or a join, and children that a join has moved | 3 of 12,000 |
| Opposite crossings cancel, which removed conflicts that one author's undos raised in 61 of 2,000 histories | 3 of 20,000 |

The rules of the new workload were corrected between these rows too, so the rows are not exact gains.

## Wrong guesses

- That one context for each node would do. It covers all earlier ids of a site, so what an author knew at one position
  hid a crossing at the position to which an undo returned the node. A context now names its key.
- That a join's crossing could be an ordinary backward move. It raised conflicts without any concurrency.
- That two indents of adjacent steps need no conflict. Exempting them hid moves of a further ancestor.

The changed ids also exposed an older fault: children that a split passed between two deleted members kept the storage
tier of their former parent.

## What remains

The last row is for the seeds that guided the fixes. Of the next 20,000 seeds, 16 failed. [A later entry](bugs/steps-change-order-silently.md) fixes most of these kinds:

| seeds | history |
| --- | --- |
| 7744, 14666 | A step is indented into or outdented from a section whose halves a colleague splits and rearranges. |
| 27929, 33427 | A colleague's insert overrides the undo of a paragraph's split, which has removed the crossing or moved the children back. |
| 20135 | Two equal joins and one undo do not cancel for an author who saw one of the joins. |
| 29222, 32948 | A step is outdented from a section that a colleague moves and then deletes, so no visible node has the conflict. |
| 22491, 35660 | A `concurrent_move` is listed, but names another node than the one whose order changed. |
| 104929 | The redo of a join keeps a child that the first join had hidden. Nothing is lost. |
