# The CPU time of a bulk merge

## Problem

In a heavy shift, a laptop's merge workers used 9.1 CPU s and its collector 1.8. The target is 5 s for all threads, and the slowest laptops have half of their two cores.
The aim was to halve the work of applying a composition. **That failed: it fell by a tenth on a new manual, and by a sixth on an aged one.**

## Method

A throwaway driver passed stored compositions to `BulkMerge` on one thread of a new JVM, with the peer's options but without its ahead-of-time cache.
The fixtures are those of `merge.sh`: `shift keystrokes` (1,293,000 edits), `laptop 60000`, and `heavy 2500000` (300,000 edits, after 3,500,000 others).
A heavy shift on Wi-Fi is 111 compositions with a fork each, or 7 once the source has combined them. On a LAN they wait, and share a fork.

**Other jobs kept the 32 cores at a load average of 30 to 100, and one run took from 8 to 20 CPU s.** So the variants of a row shared one core at the same time.
That resolves about 1%: two builds of nearly the same code took 9.04 and 9.02 s. Times compare only within a pair. Every run gave the same tree hash.

## No regression since 0.4.0

Those two builds were 0.4.0 and `a9d68c18`, with 111 waiting compositions (warm: 5.48 and 5.49 s; 1,673 MB allocated by both).

## Counts

| Heavy shift of keystrokes, at `a9d68c18` | 60 in one fork | 7 forks | 111 forks |
| --- | --- | --- | --- |
| Nodes with steps | 444,000 | 669,000 | 814,000 |
| Records decoded | 355,000 | 631,000 * | 1,031,000 |
| Records encoded; their entries | 502,000; 1,730,000 | 763,000; 2,950,000 | 1,047,000; 4,640,000 |
| Warm CPU s with the decoder, at a load of about 30 | 4.0 | 4.5 | 5.9 to 8.2 |
| Cold, with the compiler | 8.6 | 8.2 to 9.9 | 13 to 15 |

\* After the change to keep markers.

Half of the 669,000 get one small entry: a keep marker (161,000), a column pin or another attribute (112,000), a label or a crossing.
No method has 4% of the time. Decoding records takes 19% of the applying, encoding them 21%, finding them 14%, and the resolver's own work about 12%.

## What changed

| Change | Effect by itself |
| --- | --- |
| A keep marker on a node without a delete marker is not resolved, so its parent is not read | 3% less allocation in 7 forks; the time was not resolved |
| A node whose steps have all cancelled is not read | Not measured alone |
| The entries of a node are inserted or removed with one copy of their array | Linear instead of quadratic in a long list; not measured alone |
| A cursor keeps 16 blocks of each table; the index of combined compositions has pages and direct addresses | Not measured alone |
| **These four,** in 7 forks; in one | 6%; 5% less warm CPU time of the thread, with the decoder |
| An entry's kind is looked up once when it is written; lists of ids are read into exact arrays | 3% less allocation. With the four above, 31% less on the aged manual, whose targets have 20 seen ids on average. |
| **A fork keeps a node only from its third load on** | Aged: 335 MB of heap instead of 560, and half of the collection time. No gain on a new manual. |
| Records are copied from the encoder's buffer, and a single entry is not sorted | 7% less allocation |
| A block of the memory area is read once for consecutive keys that it lacks | Not measured alone |

The fork's cache was the only surprise. It had grown whenever it decoded large ancestors, or when a batch had several groups. Nearly every node that it
then held was promoted and never used again. A fixed cache of 64 nodes also saved the memory, but allocated 27% more. The capacity, from 512 to 8,192 nodes,
and a threshold of 3 or 5 loads made little difference; 2 loads took 60 MB more.

All together, against `671bb375`, three pairs each. These are cold runs, so a third to a half of the process's time is the compiler's.

| Before, after | Process, CPU s | Applying, CPU s | Allocated MB | Heap MB |
| --- | --- | --- | --- | --- |
| Heavy shift, 111 forks | 21.4, 19.6; 27.7, 25.5; 24.1, 22.0 | 13.3, 11.9; 17.1, 15.6; 14.8, 13.2 | 2,794, 2,296 | 441, 388 |
| 7 forks | 14.7, 13.9; 20.2, 19.0; 17.0, 16.0 | 8.1, 7.3; 11.1, 10.0; 9.0, 8.2 | 1,624, 1,300 | 226, **236** |
| 7 in one fork | 14.5, 14.1; 17.6, 16.9; 17.2, 16.6 | 5.9, 5.7; 6.7, 6.1; 6.5, 6.5 | 1,393, 1,214 | 207, **230** |
| Aged, 3 forks | 19.3, 14.7; 23.1, 18.2; 22.9, 17.8 | 9.9, 8.0; 12.1, 10.5; 11.6, 9.8 | 2,220, 1,262 | 564, 335 |
| 60,000 usual edits | 4.0, 3.8; 4.6, 4.2; 3.1, 2.9 | 1.45, 1.38; 1.66, 1.51; 1.10, 1.06 | 91, 81 | 25, 17 |
| 60,000 overwrites | 5.0, 4.6; 5.3, 5.3; 5.1, 4.7 | 1.76, 1.67; 1.93, 1.88; 1.84, 1.73 | 182, 152 | 33, 32 |

The heap includes garbage. In one fork, collections took a quarter to a half longer, probably for the larger arrays of the index. Smaller pages there have since saved 9 MB.

## What gained nothing

| Design | Result |
| --- | --- |
| **Merging small entries into a record as bytes.** A control copied the record of each uncached node that gets only such entries, and dropped its steps. | 11% less applying, **as an upper bound.** Those nodes are the cheap half. It would be a second writer of records, so it was not built. |
| Copying the bytes of a large record's unchanged entries (`benchmarks/alternatives/copied-entry-bytes.patch`, which does not handle shared text heads) | Aged: 3 to 10% less applying, but 11% more allocation, and the same cold CPU time. New manual: 1%. |
| Reading the changed records of a block ahead, in loops whose cache misses overlap | 0 to 2% |
| Varints that are read and written without branches | 0%; 3% slower in the first compiler tier |
| Blocks of 64 or 4,096 nodes and steps instead of 512 | The same applying; the larger ones collect for longer |
| A fork's cache of 2,048 or 8,192 nodes that admits every ancestor | 3 to 5% fewer loads, and 70 to 150 MB more heap |
| Decoding on the applying thread instead of a second worker | The same CPU time |
| The fixed cost of a fork | Starting and committing it took about 0.4 ms, so nothing was changed. |

The guess was that objects for small nodes are the limit. The control shows that it is the other half: nodes that are created, moved or deleted, and their parents.

## What stands in the way

- **The number of records.** At 3 to 4 µs for each of 763,000 on a quiet machine, applying takes 2.4 to 2.9 s. The roofline's 0.06 s assumes entries that are copied as
  bytes. Stored ids and keys are differences from the preceding ones, so that needs another record format, and the resolver would still need the placements and markers.
- **Memory latency.** When other jobs filled the shared cache, applying took three times as long, and the decoder twice. Without the JVM's prefetch of allocated memory
  it took 14% longer, and with transparent huge pages 9% less; on a quiet machine those gained nothing measurable.
- **Repetition between parts.** Seven compositions rewrite 52% more records than one. Parts that divide a backlog by node, not by time, would avoid that.
- **Entries that only grow.** On the aged manual a decoded record has 15 entries instead of 3. Of those, 21% are tombstones, 19% copies of boundaries, 17% crossings and
  14% targets. Only a merge rule that prunes them would bound the cost of a much edited section.

Decoding the waiting compositions while an earlier batch is applied was considered, and not built. It saves no CPU time, and on 150 machines at `beaa547e7`
a laptop's threads already waited 16 s for a core while they ran for 13.8 s. Its merge workers used 7.8 s there, against 9.5 s at `a9d68c18`, with all changes between the two.
