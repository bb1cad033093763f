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

Afterwards the same count took 14.9 s of CPU time against 14.3 s before, with an equal list (one run each).

## Result and costs

A real peer with 10,000,000 edits and a heap of 256 MB, on four cores of a machine at a load average of 75 to 125. Each start saved a new title of the manual
and an insert, and then requested `GET /conflicts`. Old and new alternated.

| First list after a start | Seconds | Peak resident MB |
| --- | --- | --- |
| Before | 18.7; 20.8; 22.6 | 440 |
| With the stored index | 0.14; 0.13; 0.16 | 159 |
| Without one, as after a join or an upgrade (one run) | 25.1 | 453 |

- The index file has 9.3 MB, and is rewritten at most every two minutes. Each checkpoint of a peer with an index syncs one more small file, and its directory.
- A peer without an editor now keeps the index on its heap, and spends up to 5% of a core on it.
- A start also repeats the searches of the edits since the last count, three to five for each edit. After a catch-up that no count has followed, those are many.
- Keeping the recent pairs in arrays, and not in a set for each node, took a full search after 2,000,000 edits from 7.1 to 6.0 s of CPU time (one run each).
