# Merging waiting compositions in one pass

## Problem

A laptop needed 8.1 s (keystrokes) or 11.1 s (usual mix) to heal a heavy shift on a LAN, against targets of 2.5 and 4 s. After 5,600,000 edits it needed 288 s.

## Method

`merge.sh shift` has 1,293,000 edits: 16 compositions of the desks and 44 of laptops. They were merged in one process with the peer's JVM options,
on one applying thread and one worker. **Other jobs kept the 32 cores at a load average of 30 to 200.** Variants therefore ran at the same time, and
times compare only within a table. Pairs are keystrokes / usual. Each variant gave the same tree hash. For the final one, all visible nodes and all
29,467 / 61,511 conflicts equal those of merging the compositions one by one.

## The bottleneck

Composing all edits into one composition cut the applying thread's samples from 5,360 to 1,835 (usual mix). Each of 60 compositions had decoded and
encoded the same hot records and their ancestors again. The expected limit, the serial tree resolver, was a fifth of what remained.

## Options

| Option | For | Against |
| --- | --- | --- |
| The sender keeps one large composition, in independent streams | Least work for the receiver (6.3 CPU s instead of 11.5), and 16% fewer bytes | On Wi-Fi the merge could not start before the download ends. No sender can combine the other laptops' edits in advance. A new format. |
| A streaming merge of compositions that are sorted by node | No intermediate form | A node that one composition creates is an existing node of the next, so blocks would not be closed. It needs the second resolver of the next row. |
| Steps of all nodes in parallel, then the whole tree in arrays (an earlier prototype) | 1.5 / 2.5 s on eight cores | On two cores it gained only 15 to 20% over the block merge of the same input. A second implementation of the tree, and a scan of every record. |
| Decoded steps as objects, grouped by node | Simple | An estimated 250 MB that each collection copies |
| **The receiver combines whatever waits** | No new format, the same integrator and resolver. On a slow link nothing waits, so merging still overlaps the download. | Steps are written and read once more, for a fifth of the remaining CPU time. |

## Design

1. One task for each composition decodes and validates it, and writes its steps as plain varints (`DeltaBuffer`).
2. An index chains the deltas of each node. `BlockOrder`, which senders use too, divides the union into blocks.
3. One worker reads and cancels the steps of a block, and another applies it as before.

Compositions are combined if the ranges of each site follow each other, which is also the condition of `Composer`. Each is still validated against its own
version, and logged with its own gap. A download may hold 20 MB of unmerged parts instead of 4 MB. A start replays logged compositions in the same way.

## Result

Three warm rounds after a cold one, at a load average of about 70:

| | 0.3.0 | Before | Now |
| --- | --- | --- | --- |
| Keystrokes: wall s | 6.9, 6.5, 6.2 | 7.2, 7.1, 6.5 | **4.3, 4.4, 4.5** |
| CPU s | 7.7, 7.4, 7.4 | 8.4, 8.3, 8.3 | 6.1, 5.5, 5.7 |
| Cold wall s | 8.5 | 9.2 | 6.4 |
| Peak resident MB | 382 | 402 | 332 |
| Usual: wall s | 8.0, 7.5, 7.2 | 8.6, 7.8, 7.9 | **5.5, 5.4, 5.2** |
| CPU s | 10.4, 9.8, 9.5 | 11.3, 10.5, 10.5 | 8.3, 7.9, 7.7 |
| Cold wall s | 11.0 | 11.4 | 8.2 |
| Peak resident MB | 519 | 541 | 396 |
| Compositions, MB | 8.1 / 14.1 | 9.5 / 15.6 | 9.5 / 15.6 |

The merge rules since 0.3.0 had added a tenth to the CPU time, and 1.4 MB. Entries of the seen order were 16% of the decoding. **The added bytes remain.**

With seven workers, keystrokes took 2.9 and 3.2 s. The usual mix took 5.6 and 9.2 s while the load rose to 100, and 3.9 s with three workers at a load of 30.

Three real peers with two pinned cores each (`keel-bench run heavy-shift --bulk-rate 14000`, in which the laptop lacks 1,000,000 edits), one run each:
4.9 s for the usual mix at a load of about 50, with equal exports, and 7.2 s for keystrokes at a load of 98, whose exports were not compared.
Peaks of resident memory were 620 to 840 MB over those whole runs, which include the fill, the checkpoint and the conflict index.

**One laptop gained nothing measurable.** `keel-bench run laptop --peers 4 --verify-each-heal --bulk-rate 8000`, alternately, at a load of 65 to 115; all exports were equal:

| Heal, s | 0.3.0 | Now |
| --- | --- | --- |
| Usual | 1.25, 0.55, 1.07 | 1.36, 1.18, 1.05 |
| Keystrokes | 0.93, 0.83, 0.90 | 1.27, 1.10, 1.44 |

An earlier run of the usual mix took 0.74 to 0.84 s. So a regression against 0.3.0 is not excluded. In that run's trace all parts had arrived after 60 ms,
and the applying thread took the rest: the compositions of one laptop share few records.

**All targets are missed.** The rest is flat. Of the CPU time of a warm merge, 43% decode the compositions (half of that in the range coder), 16% read and
cancel the buffered steps, 30% apply them, and 5% collect garbage. The applying thread spends a third on encoding records, and a seventh on loading them.

## What each further change gained

| Change | Before | After |
| --- | --- | --- |
| A block is closed over the nodes that the tree reads, not over all named ids (1,300,000 edits of one site) | 595 MB, 1.5 s collecting | 408 MB, 0.8 s; 0.03% more bytes |
| The fork's cache grows when it decodes large ancestors (2,400,000 edits) | 6.8 GB allocated | 5.3 GB; unchanged in a heavy shift |
| A part that is a parent counts as an ancestor (5,600,000 edits) | 77 CPU s | 68 CPU s |
| A month of compositions is kept, 128 MB instead of 48 (real peers, 5,600,000 edits) | 57 CPU s on the source | 26 CPU s |

The first row was a surprise. Anchors of the seen order and the nodes of delete markers chain most created nodes together, so a long backlog became a
few huge blocks. If a later rule makes the resolver read another named node, `NodeDelta.forEachRequiredNode` must report it; otherwise the merge fails
with an unknown node, which the property tests with small blocks show.

These were not measured alone: a source composes three steps at a time; a fork reads records through a cursor; changed records are updated in place;
and a composition with most edits of its group is merged alone. In a trace, combining 36,000 edits with 2,500 had only postponed the merge until both were decoded.

## Saves during the commit

One merge of 4 s brought two new stalls of the event loop. Logging 17 MB of compositions took 100 ms of CPU time, and the edits made meanwhile, thousands
on a busy peer, were transformed in the commit. Now workers merge those edits in up to two further rounds, and the compositions are logged 1.5 MB at a time.
They stay hidden until the last, so no edit in between depends on them. A remote edit that a logged composition holds waits, or it would be logged twice.

## A long absence

Two real peers on loopback; the laptop lacks 5,600,000 edits of the usual mix. It healed in 65 s when the source had kept 48 MB of compositions, and in
**49 s** with all of them, one run each. The 288 s were measured with 150 writers at 50 Mbit/s, so the figures are not strictly comparable.
The peak was 1.8 GB, mostly garbage that waits for a full collection.

10 s is out of reach of compositions: their 101 MB need 16 s at 50 Mbit/s, and they change 1,300,000 records. A joiner's state is no smaller.
Old sections have hundreds of placements, which their parts inherit, and decoding those for a parent or a key is still a fifth of the applying thread.
The index of the placement in effect follows all entries of a record, so reading less needs another record format.

## Overlapping compositions

Among 1,000 overloaded peers, most stacks of the merging threads decoded or encoded hot paragraphs, for compositions of which the receiver held a part.
Those cannot be combined, and a cache of 64 nodes lost the paragraphs between them. A fork with several groups now keeps the full cache.
With 40 overlapping compositions of the usual mix, that saved 8% of the allocation and no measurable time.
It was measured neither on contended paragraphs nor on 1,000 peers. Each fork still starts with an empty cache.

## What gained nothing

- The range decoder with its state in locals: 3%, within the noise. Its cost is probably mispredicted branches. Static tables would need a new format and more bytes.
- The compiler's default inlining: 4.9 against 5.2 CPU s once warm, and 13.8 against 10.5 s cold.
- A fixed cache of 2,048 or 8,192 nodes in a heavy shift: the same time, and 30 MB more.
- A filter in front of the map of created nodes. It became needless when fewer ids were looked up.
- Combining the four compositions of one laptop's 60,000 edits: 0.32 against 0.33 s.

## Not built

Encoding evicted nodes on another thread, and loading a block's records ahead, would save an estimated 15% of the wall time if a core is idle, and add CPU time.
