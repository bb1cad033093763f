# A stored conflict index

## Problem

After 10,000,000 edits, the first conflict list after a start took 47 s, and a release or an export waited for it. After a heavy shift on 150 machines,
an editor's count took up to 63 s, on a core that the heal needed. [Fewer candidates](conflict-candidates.md) had not helped enough.

## What is stored

The index has the conflicts, and for each node the searches that have read it. Those pairs are one sorted array of about 4 bytes a pair, in memory as in the file.
A start must also know which nodes have changed since the index was written.

| Option | Outcome |
| --- | --- |
| Update the index in each checkpoint | Rejected on paper. Every peer would search during every heal. |
| A hash of each record that a search has read | Rejected on paper. A start would read 337,000 records to compare them. |
| The records that each checkpoint writes | Rejected on paper. They do not tell a changed title from a changed position, which the next section needs. |
| The log of changes that already updates the index in memory | Chosen. Each checkpoint adds its part to a small second file, and the replay of the log adds the rest. |

The second file names its checkpoint, its index and the release. It is written after the checkpoint, so a crash between the two costs a full search, and never a wrong list.
A peer without an editor updates its index once a minute, or the stored one would fall behind without bound.

## The wrong guess: storing is enough

The first version still took 14 s after a start, because the test had changed the manual's title. 44,389 of 158,210 searches had read the root, and a release changes it too.
In steady use it was the same: a move of one section adds a crossing to its chapter, whose readers were all repeated.

Searches now record which kinds of entry they read, and crossings and annotations (titles, attributes, dismissals, releases and statements) count apart from the rest of a node.

| Searches repeated after edits of the usual mix, on that manual | Whole nodes | With the two parts |
| --- | --- | --- |
| 100 edits, three batches | 590; 599; 10,000 | 327; 279; 958 |
| 1,000 edits, three batches | 15,112; 16,819; 13,723 | 4,614; 4,633; 2,925 |
| 10,000 edits | 46,350 | 27,068 |

Splits of sections cause most of the rest, about 200 searches each.

## After a heal

A laptop of a heavy shift (`merge.sh shift usual`) has 476,631 changed records, 168,426 searches and 61,511 new conflicts.
**The aim of 2 s is missed: that takes about 15 s of CPU time on a loaded machine, twice the merge.** No work is repeated in it: 173,664 examinations of 170,765 nodes,
and 22,776 text merges of 22,764 texts. Half of the time is in those merges, at about 350 µs each, and no method of theirs has more than 2% by itself.
A count cannot be had without them, as only the merge tells whether two changes collide.

So the work was moved out of the heal instead:

- A count of over 20,000 changes waits until no catch-up has been seen for 3 s. Before, it started in any gap between two compositions, and could not be stopped.
- Any count that need not be exact stops within 100 ms when a catch-up begins, and keeps its finished searches.
- The editor gets the previous count after a second.
- The log of changes holds twice as many, so that a heavy shift on an aged manual does not cause a full search.
