# The speed of a merge inside one peer

## Problem

The target is 100 ms for 60,000 edits in a warm JVM and 300 ms in a fresh one. The first working core
took 330 ms and 790 ms on the typing trace, and 320 ms and 800 ms on the all-moves trace
(`MergeBenchmark indexed`).

## The first estimate of the limit

A pointer chase over 4 to 256 MB takes 139 to 301 ns a load on these virtual machines, against 13 ns
within 1 MB. At four misses an edit, the limit for 60,000 edits is therefore about 45 ms here, not the
20 ms of the first estimate. A profile put no method above 7%; the time was spread over loads.

## What was tried

Runs on a shared machine varied by a factor of two, so the first two rows show a direction only. The
other rows are from an otherwise idle machine, alternating, three runs each. All are warm times in ms.

| change, by itself | typing: before | after | moves: before | after | kept |
| --- | --- | --- | --- | --- | --- |
| Kinds and ids of a node's entries in one array; tree hash updated by the changed parts only | 411, 558, 503 | 489, 509, 478 | 433, 433, 459 | 414, 467, 481 | yes: no gain was visible, but a hot paragraph no longer hashes all its entries at each edit |
| A parent stores the initial keys of its children, so a search does not load siblings | 489, 509, 478 | 446, 338, 392 | 414, 467, 481 | 327, 218, 299 | yes |
| Prefetch: queue 256 steps, and load their nodes and records in tight loops so that misses overlap | 240, 215, 212 | 217, 307, 232 | 178, 147, 167 | 158, 189, 177 | no |
| Changed nodes as encoded records; a small cache of objects (young generation of 16 MB) | 347, 282, 277 | 257, 255, 269 | 193, 214, 246 | 275, 326, 187 | yes |

The wrong guess was that the misses were in the merge code. The profile showed only Java frames; the
collector's log showed young collections of 62 to 102 ms that were 40% of the time. The merge
retained 58 MB, about 1 KB an edit, as ten or so objects for each node that it touched, and the
collector paid a miss for each object that it copied. Prefetching could not help with that.

## The cache of node objects

Keeping changed nodes as their stored records cut the retained heap of the typing merge from 58 MB to
about 22 MB. Young collections took 7 to 25 ms with a 24 MB young generation. A snapshot became a copy
of one hash map.

One CLOCK queue did not suit both traces. The moves trace returns to about 9,000 sections, and took
676, 518 and 277 ms with 512, 2,048 and 8,192 objects, while typing gained nothing from a large cache.
So a node enters a queue of 512, and one of 8,192 only if it is needed again after its eviction. First
queues of 256, 1,024 and 4,096 were within the spread between runs.

This is a trade: a merge of nothing but moves is about a quarter slower. Memory and the pauses that
delay local saves decided it.

## Deferred content edits

The merge then took about 450 ms, with a flat profile: 27% in finding nodes, 19% in encoding them again,
24% in resolving the tree, and a further 35% on top in young collections. Of the typing trace's edits, 75%
change only the text, word changes or label of one node. They cannot affect the tree, and they fall on
few nodes: after its 45,000 such edits, 6,660 nodes have a chain.

The author's encoder now flags such an edit. A receiver in a batch decodes it to validate it, copies its
bytes into a chunk, and links it to the node's previous one, at one hash table access. Loading a node
applies its chain, and saving the node drops the chain. The delta chains of the Bw-tree work this way.

Three points took thought:

- **Validation cannot read the node.** So in a flagged edit, a step on an id that is not a node, or the
  removal of an entry that is not content, is a no-op on every peer instead of an error.
- **Loading changes nothing.** Applying and saving at the load would put edits of an open transaction
  into a record. With a pure load, a rollback only cuts the chains and empties the cache.
- **A snapshot shares the chunks.** The first design applied all chains before a snapshot, which would
  have blocked saves for 150 ms when an editor reloads after a catch-up. Now a checkpoint applies them on
  its worker, and its installation cuts each chain at the snapshot's position.

Part of the gain is work that moves behind the point where the edits are visible, so the benchmark
reports both times. The two versions, one after the other on a busy machine, warm, typing trace:

| | visible | all records rewritten |
| --- | --- | --- |
| before | 920 ms | 920 ms |
| deferred content edits alone | 556 ms | 731 ms |

The bound on the chunks was 6 MB at first. In a replay of a heavy shift, that put most of the rewriting
back on the critical path (6.9 s against 6.0 s with 40 MB, one run each), so it became 24 MB, and later 64 MB.

## Settings, on an otherwise idle machine

Commit `3fc34a8` and later (deferred edits, the first changes of `tree-resolution.md`, shorter varint and
entry codecs), batches of 300 edits, three runs each, alternating with the previous code. Times are ms
until the edits are visible. Even here, equal runs differ by up to a third.

| setting, by itself | typing, cold | typing, warm | moves, cold | moves, warm |
| --- | --- | --- | --- | --- |
| the previous code (`a28d475`) | 695, 545, 670 | 419, 401, 509 | 534, 504, 537 | 440, 346, 450 |
| default | 424, 416, 414 | 244, 265, 248 | 657, 505, 492 | 487, 445, 433 |
| batches of 64 | 556, 424, 334 | 262, 271, 253 | 701, 666, 523 | 478, 500, 420 |
| ancestors enter the protected queue (**kept**) | 419, 524, 387 | 289, 256, 267 | 460, 540, 485 | 355, 399, 370 |
| queues of 128 and 20,000 nodes | 349, 416, 530 | 213, 352, 370 | 445, 625, 505 | 394, 399, 437 |
| queues of 128 and 2,048 nodes | 371, 495, 450 | 248, 335, 307 | 728, 628, 763 | 462, 569, 494 |
| promotion after one collection | 388, 372, 385 | 263, 231, 291 | 482, 607, 726 | 314, 325, 485 |
| a young generation of 48 MB | 331, 389, 343 | 199, 259, 236 | 432, 486, 423 | 307, 322, 299 |
| transparent huge pages | 350, 378, 347 | 226, 246, 203 | 452, 516, 451 | 400, 451, 322 |
| compact object headers | 367, 382, 409 | 229, 236, 210 | 532, 551, 563 | 354, 435, 427 |
| both compilers | 512, 516, 539 | 193, 239, 207 | 585, 622, 594 | 265, 357, 288 |

With all records rewritten, the default's typing merge took 388 to 407 ms warm. The codec changes were
not measured apart from the others; the moves columns show that they gained nothing visible.

## Long merges

With 200,000 against 600,000 edits, the typing merge took 18.7 times as long as with a tenth of them. A profile
found no quadratic step. The long merge exceeded four fixed bounds that the short one seldom reached:

- **Deferred bytes.** Past 24 MB, every chain was applied before the edits were visible: 15% of the time.
- **Chain length.** A node's 32nd deferred edit loaded the node: 4%.
- **The block cache.** 56% of the local edits have a target that the other branch deletes, against 19% in the short
  trace, and the reverse happens too. So the merge kept decompressing the same blocks of the memory area.
- **The node cache.** The merge returned to more than 8,192 parents, and encoded and decoded them repeatedly.

### Method

The machine had a load average of 20 to 55, and equal runs differed by a factor of two. Two methods resolve about 3%:
all versions share one core at the same time, and their processes' CPU times are compared; or (marked *) one JVM loads all
versions, and alternates between them after each tenth of the merge, which leaves out the collector. "Heavy" is 300,000 edits of
45 laptops, merged into a checkpoint with 1,000,000 others, all from the generator of `keel-bench`.

Each cell is the warm CPU time after the change, divided by that before it, until the edits are visible.

| change, by itself | typing | moves | typing, ten times | heavy | kept |
| --- | --- | --- | --- | --- | --- |
| Reusable decoders; deferred edits in a compact form (`1a5c206`) | 0.93 to 0.97 | 0.93 to 1.01 | 0.94 to 0.99 | | yes |
| 256 cached blocks of the memory area (`c7e110a`) | 0.98 to 1.01 | 1.00 to 1.05 | 0.83 to 0.92 | | replaced |
| Fewer node objects; no array of entry tags (`97efd25`) | 0.97 to 1.02 | 1.02 to 1.05 | 0.89 to 0.93 | | yes |
| 1,024 cached blocks, for those decoded twice * | 0.97 | 1.03 | 0.94 | | yes |
| Fewer comparisons and interface calls for a new entry * | 0.98 to 1.02 | 0.96 to 1.01 | | | yes |
| Chains of 127 edits instead of 31 * | 0.94 to 0.99 | | 0.93, with the previous row | | yes |
| 64 MB of deferred edits instead of 24 * | | | 0.85 | | yes |
| The node cache grows to 32,768 in a bulk merge | 1.00 | 0.97 | 0.91 | 0.90 | yes |
| A bulk merge protects each parent at its first load | 0.93 to 0.97 | 0.86 to 0.90 | | 0.99 to 1.01 | yes |
| A node cache of 1,024 | | | | 1.04 to 1.05 | no |
| Varints decoded from one 8-byte word, without branches * | 0.99 to 1.02 | 0.99 | | | no |
| An ASCII test of 8 bytes at a time for strings * | 1.00 | 1.01 | | | no |
| A block search without branches * | 0.99 to 1.03 | 0.98 | | | no |
| Remembering the previous step's node * | 0.98 to 1.03 | 1.01 | | | no |
| A search among siblings that prefers the known keys | | | 1.01 | 0.83 to 0.97; cold 0.98 to 0.99 | no: inconsistent |
| `C1MaxInlineSize=70` | | | | 0.94 to 0.96; cold 1.01 to 1.03 | no |
| `C1MaxInlineSize=100`, `C1InlineStackLimit=30` | 0.90 | 0.89 | | | no: at 120, a cold merge took 1.5 to 1.8 times as long |
| Both compilers | | | | 1.7 to 1.9 in the second and third merge; cold 2.3 to 2.4 | no |
| **All commits from `31a2a6a` to the growing cache** | 0.81 to 0.87 | 0.95 to 0.99 | 0.42 to 0.49 | | |

The product's ahead-of-time cache did not shorten a cold merge: 309 to 587 ms against 303 to 485 for typing, in five runs each.

### What the larger bounds cost

- When the long typing merge is visible, it retains 66 MB of heap instead of 43. Once the records are rewritten, both retain 34 MB.
- The heavy merge retains 51 MB instead of 43 with the growing cache. It promotes less garbage, so the heap in use is 140 MB instead of 159.
- About a quarter of that cache's gain is encoding that happens later. A snapshot directly after the heavy merge blocks saves for 54 to 63 ms
  instead of 20 to 29. So the slices that apply deferred edits also shrink the cache, and the benchmark's second time now includes a snapshot.

### What still grows

The long typing merge takes 13.0 times as long as the short one (11.2 to 14.1 in eight rounds that alternate in one JVM, without
collections). In separate JVMs, a minute apart, six runs gave 11 to 22 times with a median of 15, and 7 to 12 times for the moves.

| typing, until visible | 60,000 edits | 600,000 edits | ratio |
| --- | --- | --- | --- |
| instructions, millions | 832 | 9,249 | 11.1 |
| nodes loaded | 16,764 | 106,999 | 6.4 |
| records read in walks of subtrees | 12,149 | 130,379 | 10.7 |
| records written | 12,633 | 144,397 | 11.4 |
| chains applied, nearly all for a move or delete | 1,107 | 16,366 | 14.8 |

Against the short merge, an edit costs 1.7 times as much in the first tenth, where the memory area is decompressed, 1.2 times in the second, and
1.35 times in the last. Ten times the edits fall on the same manual, so more of the moved or deleted nodes have a chain (11% of the time instead of 5%),
and the hash tables outgrow the processor's cache. Moving or deleting a node without applying its chain was not built. A checkpoint's
record replaces the changed record of each node whose chain it has applied, which is right only while every save of a node removes its chain.

## What stops it

The first estimate blamed cache misses, and it was wrong. `merge.sh control` makes only a model's accesses: it reads and copies each edit, with one
dependent load for a content edit and six for any other. At 177 to 211 ns a load, that takes 34 ms for typing and 81 ms for moves, a sixth and a quarter of the merges between which it ran.

A second control gave the real merge a perfect prefetcher. A temporary build recorded the nodes that each batch of 100 edits uses. In every
other round, it read those nodes, their table slots and the edits before the batch, outside the timed region.

| warm, until visible; medians on the loaded machine | typing | moves |
| --- | --- | --- |
| with the perfect prefetcher, without collections, ms | 150 | 229 |
| the misses that it removes, ms | 20 | 47 |
| young collections (mean), ms | 23 | 52 |
| sum, ms | 193 | 328 |
| the ordinary merge in the next minute, ms | 200 | 311 |
| instructions, with collections and opening the checkpoint | 832 million | 1,436 million |
| instructions for each cycle at the measured 2.9 GHz, without the misses | 1.7 | 1.8 |
| instructions for each cycle that 100 ms would need, with no miss | 2.9 | 5.0 |

The machine has no performance counters, so the instructions are Cachegrind's count for four merges minus that for two, halved. For three
of nine rounds of the moves' control the host ran the same code faster, probably while the core's other hardware thread was idle: 124 to 152 ms with
the prefetcher. The table leaves those rounds out.

**The limit is the rate at which one core executes the first compiler tier's code.** Without any miss or collection, both merges still exceed 100 ms. The instructions are
spread widely, and no method has 7% of the samples. In the typing merge, 22% go to validating and chaining content edits, 30% to structural steps and
loading their nodes, 28% to resolving the tree, 17% to encoding evicted nodes, and 3% to headers. A move in the other trace is 168 bytes and about eight steps, since it
replaces a target and up to three origins. The optimizing compiler saves a sixth to a half once it has finished, but a peer's merge is over before that.

Two designs would execute fewer instructions on the merging thread, and neither was built. Changing records in place needs a second implementation of every
step beside the one that the proofs are compared with. Validating content edits on a worker would move 11% of the typing merge to the second
core, which a laptop in a heavy shift already saturates.

## The heavy shift

A heavy shift broke the promise of 10 s, so the aim was to halve its merge by removing work. **That failed.** Its CPU time fell
by 11% on an aged manual and by 6% on a new one, and that of the two merges of 60,000 edits by at most 4%.

    benchmarks/scripts/merge.sh heavy 1700000 FIXTURE

The fixture merges 300,000 edits of 45 laptops into a checkpoint with 1,000,000 concurrent ones. It is *aged* by
1,700,000 earlier edits, about as the manual was in the heal that took 11.1 s. The counts are from before the changes.

### Counts

| until the edits are visible | heavy, aged | typing | moves |
| --- | --- | --- | --- |
| content edits that are only validated and chained | 227,459 | 43,059 | 0 |
| other content edits | 10,956 | 1,876 | 0 |
| structural edits | 61,585 | 15,065 | 60,000 |
| nodes created | 37,521 | 7,212 | 0 |
| targets and origins inserted | 25,046 | 5,761 | 200,655 |
| delete markers inserted | 23,712 | 2,964 | 0 |
| entries removed by structural edits | 10,894 | 949 | 180,986 |
| nodes decoded (distinct) | 63,251 (61,376) | 16,808 (16,222) | 10,604 (10,216) |
| nodes encoded (distinct) | 68,267 (66,848) | 12,687 (11,524) | at most 300 |
| mean bytes of a decoded record | 117 | 64 | 79 |
| mean length of a decoded child list | 8.0 | 8.5 | 9.4 |
| keys of siblings read | 36,288 | 855 | at most 300 |
| outlines read | 40,898 | 11,823 | at most 300 |
| chains applied | 7,662 | 1,109 | 0 |
| steps to a parent | 272,990 | 54,439 | 233,539 |
| blocks of the memory area decompressed (distinct) | 5,349 (2,855) | at most 300 | at most 300 |
| MB allocated | 354 | 41 | 60 |
| MB promoted | 81 | 7 | 11 |

The guess was that much of the work is repeated or spent on long records. It is not: nearly every node is decoded once and encoded
once, and records and child lists are short. Only three things were done more often than needed. Most blocks were decompressed twice.
Each step to a parent searched the boundaries of its split family. And each lookup searched a block of every live table.

### Changes

All versions share each of four cores at the same time. A cell is the process's warm CPU time until the edits are visible, divided by
that without the change: the median of the four cores, or their range. Single cores differ from the median by up to 10%, so a gain of 1%
is not established.

| change, by itself | heavy, aged | typing | moves | kept |
| --- | --- | --- | --- | --- |
| A decoded block takes over the arrays of the evicted one; 88 MB less allocation | 0.95 to 1.00 | | | yes |
| The same, with up to 4,096 blocks instead of 1,024, cached at their first decoding | 0.92 | | | yes |
| A node remembers its parent, not its family; the search of boundaries allocates nothing | 0.96 | 1.00 | 0.99 | yes |
| The rollback copy gets the new child arrays; 3 MB less is promoted | 0.99 | 0.98 | 0.98 | yes |
| Varints of up to three bytes without a loop, and a site id in one load | 0.99 | 1.02 | 0.97 | yes |
| Fewer copies and interface calls in `Deletions` | 0.99 | 0.98 | 1.01 | yes |
| A Bloom filter for each newer live table | 0.97; not aged 0.95 | | | yes |
| **All of these** | **0.89; not aged 0.94** | **0.96** | **1.00** | |
| A node counts its entries by kind, so that a list is found without reading entries | 1.00 | 0.99 | 0.98 | no |
| A block index of two levels | 1.00 | 0.99 | 1.01 | no |
| Bit filters before the three hash tables of nodes, records and chains | 0.99 | 0.98 | | no |
| Word changes decoded on demand, and copied as bytes if unchanged | 0.99 | | | no |
| Prefetch of each batch's nodes, in loops whose misses overlap | 0.99 to 1.10 | 1.02 to 1.07 | 1.01 to 1.16 | no |
| The same, also for parents and siblings | 1.04 to 1.11 | 0.99 to 1.08 | 0.95 to 1.25 | no |
| Only parents with a label are protected in a bulk merge | 1.00 | | | no |
| The memory area's pages are released after 2,048 reads instead of 128 | 0.99 | | | no: resident memory |
| Eight small changes to decoding, searching, text and the version's digest | 0.98 | 1.01 | 0.96 | no: two were only controls, and the two cheapest gave 0.98 to 1.00 |
| A node's entry array is changed in place within a transaction | 1.00 | 1.00 | 0.98 | no |
| Transparent huge pages | 0.99; cold 1.09 | | | no |

The filter's row and the total have a checkpoint of two live tables; the rows above them have one. A laptop had four after installing a
checkpoint, so it should gain more from the filter, but that was not measured. On the two tables, allocation fell from 344 to 259 MB,
and the time until all records are rewritten by 10%. The promoted bytes stayed at 73 to 75 MB.

A block takes about 10 KB, so the cache can now hold 40 MB of a segment. The merge promotes no more than before, since the
smaller cache left its evicted blocks in the old generation. The first version let any repeated decoding grow the cache. It now grows
only after 1,000 lookups in a second, so that live load does not fill it. Three or more segments divide 8,192 blocks, down to the former
1,024 each, which bounds the heap of a long history.

### Upper bounds of the larger designs

Each design was first measured by a control that omits its work entirely, and so gives a wrong tree.

| control | heavy, aged | typing | moves |
| --- | --- | --- | --- |
| No chain is applied when a node is loaded | 0.94 | 0.92 | |
| Also, no text, run or word change is decoded or encoded again | 0.86 | 0.89 | |
| A child is appended to a short list without reading its siblings | 0.94 | 0.98 | |
| Content edits are not validated | 0.94 | 0.89 | |
| Positions and texts are not hashed | 1.00 | 1.00 | |
| **All of these** | **0.69** | **0.71** | **0.97** |
| The tree is resolved after 3,000 edits instead of 300 (a right tree) | 1.04 | 1.08 | 1.03 |
| Each batch is sorted into structural and content edits, for the instruction cache | 0.97 | | |

So all of them together, at no cost, would not halve any merge. None was built. Chains and the order of children would only be
postponed, at a second load of the node. Validation is needed, and the lazy decoding that was tried gained 1%, since the
nodes with many word changes are probably those that have a chain.

### What is left

| share of the heavy merge's CPU time | work |
| --- | --- |
| 14% | young collections; a fifth of that is page faults |
| 14% | resolving the tree, without its reads |
| 11% | finding records in the live tables |
| 10% | reading the memory area |
| 10% | encoding and saving evicted nodes |
| 9% | validating and chaining content edits |
| 8% | other lookups in hash tables |
| 7% | headers of edits, the version, hashes and the rest |
| 7% | decoding records |
| 6% | decoding and applying the other edits |
| 4% | applying chains |

Callgrind counted 17,000 instructions an edit in compiled code and Zstandard, and 21 reads that miss a simulated cache of 1 MB. On
the loaded machine a dependent load took 16 ns within 1 MB and 165 ns within 4 MB, so the third cache level gives nothing. In
a sample of instruction addresses, 43% of the time in compiled code fell on fewer than 3% of the sampled addresses, the busiest of them
in the methods that first read a table slot or an object. Cache misses thus matter more here than in the typing merge. But they form
chains (slot, node, array, entry, key), and no address has 4%. The prefetching loops took 12% of the merge, which is what they saved.
