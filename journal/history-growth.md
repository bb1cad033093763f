# What keeps growing in the live records

## Problem

A join took 14 MB after 10,000,000 edits and 45 MB after 100,000,000. Split boundaries and the keys of moves
were blamed, from their counts alone.

## Method

`LiveStateBenchmark DIR` removes one field after the other from the live records, and transcodes them again.
The rows therefore add up, and a field that predicts another is charged less. The dictionary and the index values
are left out. Each column is one run on a 400,000-node manual with one writer (`HistoryGenerator`).

## A fault in the generator

The workload splits off a section's last child, and merges it back once it has the reply. `HistoryGenerator` had 8,192
edits in flight, so each reply replaced the pending merge of the one before. On a 10,000-node manual, 80% of the
split-off sections stayed live. The workload never moves or deletes those, and each has a [long key](order-keys.md#the-key-of-a-split-off-node).
That is why the visible manual had grown to 554,000 nodes. The generator now waits for the reply to a split.

| MB in a join | Before: 10M edits | 30M | Now: 10M | 30M | 60M |
| --- | --- | --- | --- | --- | --- |
| Ids, parents, labels and text | 7.11 | 8.38 | 5.86 | 6.12 | 6.16 |
| Runs | 1.68 | 2.29 | 1.42 | 1.82 | 1.92 |
| Word changes | 0.71 | 0.95 | 0.60 | 0.75 | 0.77 |
| Child lists | 0.59 | 0.94 | 0.47 | 0.63 | 0.68 |
| Targets without keys, and split markers | 0.63 | 0.95 | 0.52 | 0.68 | 0.73 |
| Keys of targets | 1.11 | 4.01 | 0.29 | 0.62 | 0.89 |
| Initial keys | 0.76 | 2.15 | 0.50 | 1.30 | 2.03 |
| Origins | 0.74 | 1.66 | 0.60 | 1.17 | 1.51 |
| Deleted nodes under retained sections | 0.53 | 0.83 | 1.48 | 1.92 | 2.50 |
| Boundaries | 0.42 | 1.46 | 0.33 | 1.07 | 2.24 |
| **Sum** | 14.26 | 23.62 | 12.06 | 16.08 | 19.44 |
| Segments in a target's key, mean / maximum | 5.9 / 429 | 10.2 / 641 | 2.7 / 33 | 3.4 / 41 | 4.1 / 41 |

The right columns also have the new rule for sibling keys, whose first version changed under 2% on this workload. So **the
difference is a corrected measurement, and no gain of the product**. The driver of `long-history` has the same fault
in a weaker form: a third of its 32,000 split-off sections are in the live records. It was left as it is, so that its runs stay comparable.

## Which fields level off

Text, runs, word changes, child lists and targets are nearly constant from 30,000,000 edits on. Keys lengthen ever
more slowly. On a 10,000-node manual whose splits were merged back, a target's key had 2.8, 4.5 and 5.6 segments after
25, 100 and 400 edits a node. Only boundaries are linear: about 11 bytes for each split, or 0.04 bytes an edit.

## Moving boundaries to the memory area: not built

98% of the boundaries name a member that is in the memory area. None can be removed: a laptop may have moved that
member, which restores it with the children in its range. The live record needs only the first of each run of such
boundaries, as the end of a live range. The others could move to that member's archived record.

- It would save 0.3 MB of 14 after 10,000,000 edits, and at most 2.2 of 19 after 60,000,000.
- Which record holds a boundary would then depend on when a peer archived it. The index of a step in the proofs, the
  differential test and the state merge all assume that equal edits give equal lists.
- Finding a parent, which now reads one record, would descend through archived ones, and each restore would have to move boundaries back.
- The state would still have no bound. A paragraph that was split and joined keeps both records, and each process start keeps a site.
