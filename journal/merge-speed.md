# The speed of a merge inside one peer

## Problem

The target is 100 ms for 60,000 edits in a warm JVM and 300 ms in a fresh one. The first working core
took 330 ms and 790 ms on the typing trace, and 320 ms and 800 ms on the all-moves trace
(`MergeBenchmark indexed`).

## The limit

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
back on the critical path (6.9 s against 6.0 s with 40 MB, one run each), so it is 24 MB.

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

## What stops it

A count in the typing merge found 37,000 record reads and 28,500 record writes, nearly all for the 15,000
inserts, moves and deletes: a move reads its node, both parents and their ancestors, and a delete its subtree.
By the profile they take about 85% of the time, or 3.3 µs each. A read follows four dependent misses (cache, changed
records, slot, body), and a write three or more (the node's arrays, the table of changes, and the
collector's copy). At the 139 to 301 ns measured above, those misses alone are 32 to 70 ms, and
validating 60,000 edits takes about 40 ms more. So 100 ms is about the limit of this layout on these
machines, and the merge is at 2.5 times that. The difference is decoding records into objects and
encoding them again. Removing it means changing records in place, as a second implementation of every
step beside the one that the proofs are compared with. It was not built, nor was a merge on several threads:
the tree is one dependency chain for moves, and a peer on the cluster has two cores.
