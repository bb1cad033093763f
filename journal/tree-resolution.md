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

At that point the target was missed by a factor of ten. A node cost about 0.9 µs: 28% reading its record
from the table, 37% decoding it, and the rest hash tables and the tree hash. We concluded that reading alone
must take 13 ms, which the next section shows to be wrong. These options were rejected on paper:

| option | why not |
| --- | --- |
| Derive liveness from the ancestors | The node count and the tree hash need sums over subtrees. A remote delete must find the moves and edits that its context lacks, which needs a version vector for each subtree, updated up to the root by every keystroke. |
| Use the whole version as the context of a large delete | It saves only the author's walk, and only while there are far fewer sites than nodes. There is a new site at each restart. |
| Cache a summary of each chapter's subtree | Repeated deletes would be fast, but the first is not, and any keystroke in the chapter invalidates it. It would help the benchmark only. |

## Walking without nodes

The walk now reads a `NodeOutline` in place, from a checked copy of the table's current block. It creates no node and
searches no table for most records. Each cell is the range of the remote medians of three alternating runs of `tree.sh`.

| commit, change | 50,000 nodes: first delete or restore, ms | repeated | racing with a move |
| --- | --- | --- | --- |
| `c99376b`, before | 27 to 45 | 23 to 37 | 55 to 79 |
| `2e4a0e2`, outlines and the block cursor | 10 to 16 | 9 to 16 | 20 to 30 |
| `ea0550f`, with the changes of the next sections | 8 to 17 | 8 to 16 | 16 to 32 |

`6e0399f` also counts a change of state as 1/32 of a changed record, so that one delete no longer forces a checkpoint on
every peer, and `b5af29b` leaves out of a checkpoint the records whose delete was undone. Those two were not isolated.
Two real peers and the driver on three cores, alternately with seeds 1 to 3, and 100 edits a run:

    bin/keel-bench run usual --peers 2 --shape large_parts --mix large_subtrees --rate 5 --seconds 20 --warmup-seconds 4

| | `c99376b` | `2c21583` |
| --- | --- | --- |
| Save p99, ms | 110, 220, 93 | 32, 74, 30 |
| Worst save, ms | 410, 257, 98 | 32, 197, 32 |
| CPU of a peer, % | 28, 38, 37 | 7.6, 9.0, 7.3 |

**The save target of 5 ms is still missed for such a part.** A node costs 0.17 to 0.33 µs, by the neighbours' load, so
5 ms cover 15,000 to 30,000 nodes. A chapter has about 1,000. A CPU profile of the walks has no dominant part:

| share | work for each node |
| --- | --- |
| 35% | parsing the outline |
| 22% | lookups in the node cache, the changed records and the overlays |
| 12% | finding the record, and copying and checking its block |
| 12% | the new state and the tree hash |
| 6% | comparing its ids with the delete's context |
| 13% | the stack, and the nodes that are cached |

Without any parsing the walk would still take 5 to 11 ms. What could meet the target for *other* saves is a walk of a
snapshot on a worker, which the edit thread then checks against the nodes changed since. It was not built: it needs a
second path through local edits, remote edits and rollback, and the delete itself would be no faster.

A table whose rows were reordered defeats the cursor. Since `dd72996` a walk sorts a child list of more than 512 ids.
A racing delete of 20,000 shuffled rows (84,000 nodes, the JVM's first large delete) went from 128 to 141 ms to 72 to 110 ms.

The walk for a delete's context at first cleared the pins below a node that was already deleted, so a checkpoint could
archive records that a joiner needs. `1e82897` fixed that, and `UncachedNodePropertiesTest` now deletes after merges too.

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

Five more costs were linear in the rows. The last three appeared only when `TreeBenchmark` got cases for tables in a
conflict and for splits. Remote medians in 20,000 rows, as ranges of three alternating runs:

| edit | before | after | change |
| --- | --- | --- | --- |
| Move 4 rows, with a listener | 1.0 to 1.1 ms | 67 to 85 µs | `b5af29b`: the client's list is kept as a difference, not a copy. |
| Delete a row of a retained table, with a listener | 20 to 25 ms | 0.4 to 0.7 ms, then 28 to 40 µs | `2e4a0e2`: the search for a visible row starts at the last one found. Then the next change. |
| Move a row in a retained table, with a listener | 13 to 18 ms | 86 to 169 µs | `ea0550f`: a cached retained node keeps a superset of its visible children. |
| Insert a row in a deleted table under a retained parent | 19 to 25 ms | 16 to 17 µs | `ea0550f`: ancestors are listed again only if a node escapes their deletion. Before, each insert listed the table and walked it to unlist it. |
| Split after the first row | 80 to 171 ms | 10 to 11 ms | `ea0550f`: ids are copied, and rows are loaded only for a listener, which needs a move for each. |

`b5af29b` also limits the choice of a key to 128 siblings on each side; that was not timed by itself.

Two bugs came out of this work:

- The first version stopped listing ancestors at a live one. Within a batch that node can be pending under a deleted one,
  which then stayed out of the manual although it was retained. Thousands of random histories missed it; the simulator found it in
  one of 300 seeds. `TreeMergeTest` has the case.
- An older one: when one edit moved rows out of a long table and retained it, the search for their indexes loaded siblings,
  whose deletion was then missing from the executed form. `LongChildListTest` has the case.

## Resolution in a bulk merge: what is left

CPU profiles of `Document.integrate`, warm, in batches of 200:

| share of the merge | typing trace | moves trace | 300,000 edits of a heavy shift |
| --- | --- | --- | --- |
| Cycles, and removal from the old parent | 8% | 16% | 5% |
| Insertion into the child list | 6% | 4% | 12% |
| Liveness and pins | 14% | 1% | 15% |
| All of resolution | 29% | 21% | 32% |

The largest single item of the heavy shift, 8%, was reading the keys of siblings, as a parent's record stores only initial
keys. The search now moves its probe to a nearby key that is known (`dd72996`). Those reads fell from 47,344 to 34,373, and
the merge's CPU time by 4% (1,183, 1,103, 1,218 to 1,138, 1,048, 1,172 ms). Storing all keys in the parent would remove the
rest, but would enlarge a join, which already misses its target.

As a control, resolution was replaced by taking each node's first candidate, which gives a wrong tree. Medians of nine
merges of 60,000 edits, in three alternating runs:

| ms | with resolution | without |
| --- | --- | --- |
| Typing | 253, 214, 218 | 153, 118, 143 |
| Moves | 288, 376, 437 | 271, 325, 311 |

So no resolver brings either merge to its target of 100 ms. Of a move, 71% is decoding its steps, loading their nodes and
applying them; see [merge-speed.md](merge-speed.md).

## What an edit's cost depends on

`tree.sh` also edits a table in which each past site has inserted and deleted a row. Medians in µs with a listener, local and
remote, one run each:

| past sites | move | insert or delete | delete or restore 41 nodes | split or its undo, after 3,000 splits |
| --- | --- | --- | --- | --- |
| 10 | 7.6, 4.5 | 7.3, 5.6 | 64, 60 | 26, 22 |
| 100,000 | 8.1, 4.7 | 8.3, 6.2 | 61, 58 | 27, 19 |

These costs are not constant:

- A delete or restore is linear in its subtree. So is the edit that retains a deleted node, or ends that.
- A split is linear in the node's children.
- The first listing of a retained node after it is loaded reads the state of each child.
- A node's record keeps a boundary for each split, so loading and saving it is linear in its own splits and children.

On two real peers, with the driver on the same three cores, `laptop --shape long_table --bulk-rate 6000` healed in 1,084, 774
and 917 ms at `c99376b`, and in 804, 642 and 672 ms at `2c21583`. That includes every change to the merge in between. Saves
during the heal had a p99 of 38 to 48 ms before and 31 to 38 ms after. An earlier run's 424 ms did not recur at either commit,
so its cause is unknown.

In profiles of `long_table`, `deep_nesting`, `one_paragraph` and 4,000,000 nodes, building the local edits took at most 18% of the
event loop; most of the rest was HTTP and the log. The worst saves of 90 to 160 ms in and just after those heals are
as long as the full collections in the same runs' logs, which took 25 to 215 ms. One run at a load average of 110 had 286 ms.

## Split families

The busiest sections of an aged manual have been split many times, and each step to a parent searched the family's boundaries. A cached node
now remembers the member that is its parent, until that member is split, evicted or rolled back. That saved 4% of a
[heavy merge](merge-speed.md#the-heavy-shift). Resolving once for 3,000 edits instead of 300 saved nothing.
