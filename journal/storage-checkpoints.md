# Checkpoint tables

## Problem

Restart time and heap must not grow with history, so nodes live in mapped files and only changed
nodes live on the heap. All peers receive the same edits, so all of them checkpoint at the same rate.

## One table or several

| Option | Written | Time |
| --- | --- | --- |
| Rewrite the one live table | 26.6 MB | 140 to 307 ms for the merge alone |
| Size-tiered tables (chosen), 14,233 changed nodes | 1.5 MB | 57 to 103 ms with snapshot, commit and archiving |

The gain is mostly bytes: 150 peers on one disk would write 4 GB in each round. The cost is lookups: a
uniformly random one takes 730 to 820 ns with three tables, against 400 to 450 ns with one.

Deleted nodes leave the live tables only in a merge that includes the oldest one. That gives a single
order (live tables, then segments, newest first) without tombstones.

## Lookup

The aim was 100 ns. The guess was that the mispredicted binary search over 6,500 block keys dominated.
It was wrong. Both searches, alternated in one JVM, last three rounds:

| Keys | `Arrays.binarySearch` (kept) | Branch-free search |
| --- | --- | --- |
| Uniformly random | 305 to 345 ns | 352 to 479 ns |
| 2,000 hot keys | 130 to 202 ns | 119 to 153 ns |
| Ascending | 60 to 62 ns | 87 to 91 ns |

One dependent random read of the same mapping takes 160 ns on this hardware, and a lookup makes two
(the slot, then the body). Random lookups are therefore at the memory limit of this layout. Going
lower needs one miss per lookup or prefetching across a batch; neither was tried.

## How often

The first policy was 16,000 nodes or 1 MiB, with a delay of up to 15 s. Opening with 20,000 logged
edits then took 0.54 to 0.95 s in a new JVM, against 0.20 to 0.29 s with none, and the whole restart
has 0.9 s. The thresholds and the delay were halved. The delay also got a lower bound of 2 s, so that
the burst of a heal is relayed before any peer checkpoints it. The cost is twice as many archive
files. The effect of this change on a whole cluster was not measured.

## Installing another peer's checkpoint

The edits that the peer gains with the checkpoint become a gap in its archive, which is filled later.
If remote edits were logged during the installation, an edit could be both in the log and in the gap,
and the reader's count of located counters would be wrong. Tolerating duplicates needed a second
rotation that could fail after the commit. Remote edits wait instead, by the rule that already covers
an unfetched memory area. Local edits continue, because no other peer's checkpoint can contain them.

## Tables that were never merged

A history of 88,000,000 edits had 69 live tables. The merge rule estimates 80 bytes for each changed record. Once
the real mean passed four times that, the previous checkpoint's table always seemed to be of a larger tier, and the
search for tables to merge stopped there. Long paragraphs do the same in a new manual. The search now continues,
and merges up to any table that is at most twice as large as all newer ones. `CheckpointTest` has the case.
