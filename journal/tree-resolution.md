# The cost of tree resolution

## Problem

Resolution derives the tree from the entries: it breaks cycles, keeps the child lists, and decides
which nodes are live. Three of its costs grew with something other than the edit:

- One remote move took 11 µs over 6,000 moves and 31 µs over 60,000. The target is 10 µs, flat.
- A delete or restore of a 50,000-node part took 210 to 330 ms. The target for a save is 5 ms.
- An edit in a 20,000-row table took 23 to 84 µs, or 520 to 680 µs while a client listened.

All times are from a peer's JVM options on a machine with a load average of 20 to 35, so runs differ
by up to a third. Where a gain is smaller than that, the figure is a count of record reads.

    benchmarks/scripts/merge.sh indexed FIXTURES
    benchmarks/scripts/tree.sh DIRECTORY

## Cycles

Each call put every node with a rejected candidate back on its first candidate, and resolved all
those cycles again. A merge leaves such nodes behind until the next local move.

Breaking cycles is confluent, so any valid sequence of rejections can be continued to the same tree. A
rejection remains valid while no member of its cycle changes. `RejectionIndex` maps each member to the
rejections that depend on it, and a move resets only those, transitively. The index is not stored.
After a restart or a rollback the first move rebuilds it, at the former cost of one call.

| µs a move, one edit a call, three alternating runs | first 6,000 moves | all 60,000 |
| --- | --- | --- |
| Before | 23.7, 18.3, 16.9 | 35.9, 39.0, 38.6 |
| Rejection index | 11.4, 13.8, 10.6 | 12.6, 11.5, 11.1 |
| Also no liveness walk to the root for a move under a live parent | 14.0, 15.3, 12.1 | 11.4, 12.7, 9.4 |

The second change is within the spread here. At a depth of 200 it and the first took a remote move
from 5.7 to 3.7 µs (one run). A guess that pins were part of the growth was wrong: this trace has no
deletes. Resolution is now a quarter of a move's time; the rest is decoding, loading and encoding.

## Record reads in a bulk merge

Resolution was 32% of the typing merge, and half of that was loading nodes. These are the reads of one
merge in batches of 200, by cause.

| cause | before | after | change |
| --- | --- | --- | --- |
| Walk to the root for a delete | 4,097 | 135 | Assume that a live parent stays live. A later deletion in the batch visits the subtree again, and after one revisit the batch stops assuming. |
| Walk to the root for a cycle | 5,444 | 3,235 | A childless node that moves under an unchanged live parent cannot be the only start of a cycle. |
| All reads before the edits are visible | 41,000 | 35,200 | |

The moves trace moves only sections, so neither change applies to it. Of its 28,000 reads, 9,900 are
ancestors on the cycle walk.

## Large deletes and restores

A delete loaded every node of its subtree, copied it for rollback, kept both objects until the commit
and encoded it again: 4 to 6 µs a node, and a heap record for each until the next checkpoint.

Most nodes need only a new state. Such a node is now decoded without being cached, and gets two bits
in a `StateOverlay`. Reads apply the overlay to the record's first byte, and the checkpoint writes it
into the records off the edit thread. If the same transaction loads the node later, its pending state
becomes an ordinary change, so rollback and the executed form need no second mechanism.

| change, by itself; 50,000 nodes | before, ms | after, ms |
| --- | --- | --- |
| State overlay; median remote delete or restore, three alternating runs | 215, 227, 240 | 48, 47, 48 |
| Pins through the overlay; a delete that races with a move inside the part, one run | 331 | 91 |
| The context's walk also deletes; worst repeated local edit, two runs | 89, 96 | 62, 60 |

The race is the common case under load: one concurrent move retains the part, and pins all the rest.
The first version of the pin change lost `Delete` changes, because the root of a deleted subtree under
a retained node was no longer touched. The property tests found it.

A restore also built one change for each node (500 to 800 ms), which the event stream then replaced by a
reset. A listener now states its limit, and the document skips the executed form above it. A restore just
below the limit of 20,000 nodes still costs 10 to 16 µs a node while a client listens.

On four local peers, all changes together gave these figures, alternately with seeds 1 to 3. Parts have
about 20,000 nodes, and a run has 100 edits. The third run before the changes ended on a 55 s timeout.

    bin/keel-bench run usual --peers 4 --mix large_subtrees --rate 5 --seconds 20 --warmup-seconds 4

| | before | after |
| --- | --- | --- |
| Save p99, ms | 215, 293 | 96, 58, 42 |
| CPU of a peer, % | 37, 30 | 19, 16, 16 |

Two earlier runs of 25 s after the changes gave a p99 of 145 ms, and 305 ms with `--shape large_parts`.
A profile of the peers showed the same costs as in one process. The rest of that tail is not explained;
queueing and the shared disk are suspects. Checkpoints, which still rewrite every record of the part,
took as much CPU time as the edits.

**The target is missed by a factor of ten or more.** A node costs about 0.9 µs: 28% reading its record
from the table, 37% decoding it, and the rest hash tables and the tree hash. Reading alone would take 13
ms, so no design that reads each record reaches 5 ms. These options were rejected on paper:

| option | why not |
| --- | --- |
| Derive liveness from the ancestors | The node count and the tree hash need sums over subtrees. A remote delete must find the moves and edits that its context lacks, which needs a version vector for each subtree, updated up to the root by every keystroke. |
| Use the whole version as the context of a large delete | It saves only the author's walk, and only while there are far fewer sites than nodes. There is a new site at each restart. |
| Cache a summary of each chapter's subtree | Repeated deletes would be fast, but the first is not, and any keystroke in the chapter invalidates it. It would help the benchmark only. |
| Parse unedited leaves without creating a node | About twice as fast by the profile, with a second parser of the record format, and only for nodes without attributes or marks. |

What could reach the target is a walk of a snapshot on a worker thread, which the edit thread then
checks against the nodes changed since. The delete would be no faster, but other saves would not wait.

## Long child lists

The first change of a child list in a transaction copied it, 240 KB for 20,000 rows, and a removal
scanned it. Above 512 children the list is now immutable chunks of 128 to 255, and a child is found by
its key. An update copies one chunk and the chunk index. Shorter lists stay flat arrays, as most
parents have about ten children and a merge decodes thousands of them.

| median µs in a 20,000-row table, one run | insert, local | insert, remote | move, local | move, remote |
| --- | --- | --- | --- | --- |
| Before | 41 | 23 | 84 | 58 |
| Chunks | 14 | 9 | 22 | 15 |
| With a listener: before | 672 | 619 | 678 | 620 |
| With a listener: chunks | 880 | 840 | 864 | 830 |
| With a listener: chunks, and the index of a single arrival by key | 17 | 12 | 24 | 17 |

The p99 without a listener fell from 1 to 2 ms to under 0.1 ms, as the copies caused collections.
Chunks alone made the executed form slower, since it read the whole list three times.

Two costs remain linear in the rows. The executed form of an edit that places several nodes copies the
list. Choosing a longer key beside the author's own scans the siblings' keys; it used to load every
sibling, and now reads each at most once while the parent is cached.
