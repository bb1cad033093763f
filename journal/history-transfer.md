# Sending a checkpoint

## Problem

The source compressed the whole live part into a cache file before it sent a byte, and merged and
recompressed the whole memory area on first request. The receiver decompressed and compressed that
again. After 10,000,000 edits a joiner had the memory area after 6.8 s, and an absent member needed
9.8 and 11.2 s to become identical, against a limit of 10 s. An interrupted download started again.

## Decisions

- **Chunks are made when they are read.** A chunk is a key range of the mapped tables, so any chunk can
  be made alone, two at a time, with no file. The cost is that each joiner pays for compression at its
  source, where all shared one copy before.
- **Memory-area segments travel as they are**, superseded records included. Neither side compresses.
- **The memory area waits for the live part's commit**, and a large one for 250 ms more. Otherwise it
  competes with the start of the HTTP server.
- **A checkpoint's id is a hash of its content**, so a download resumes after a lost link and after a
  restart of the source.

These landed together and were not measured apart. [The first release's measurements](first-release-measurements.md#history) have the result.

## Rejected

- **Resuming from another source.** Record keys are local site indexes, and two peers' checkpoints
  have different versions, so half of one and half of another is no state. Only the live part, of 10
  to 20 MB, stands between a joiner and its first edit, so it starts again.
- **Decompressing a chunk while the previous one is written.** Five alternating joins each, from a warm
  source with about 4,000,000 edits: 902 to 1,000 ms without, 879 to 994 ms with. The guess that the
  receiver limits a join was wrong. The same joins from a source that had just started took 1.4 to
  1.9 s, so what a long history adds is mostly the source's uncompiled code.

## Thirty joiners

Thirty empty peers with one invitation, started at once at a load average of 74 to 83 on 32 cores: the
first four could edit after 7.8 s and the last after 17.5 s. The inviter sent 9 of the 30 copies, and
seven of the joiners the rest.

After the transcoding of `history-record-size.md`, `keel-bench joiners` ran three times on 23 cores at a
load average of 35 to 40. The median joiner could edit after 4.5 to 5.5 s and the last after 6.2 to 6.9 s.
The inviter sent 23 to 29% of the bytes, and 10 to 14 peers were sources.

## Paying for the transcoding

Coding by field costs more CPU than it saves on a LAN, so it runs on up to four workers on each side. The
receiver decodes five chunks at once to finished table blocks, and one task at a time appends them. That
reverses the rejection above: with the new codec, the receiver does limit a join.

The first version spent a third of the transfer in young collections. The chunks in progress held about
10 MB, more than the survivor spaces, so every array was copied and promoted: 100 MB in one join. The arrays
of a chunk are now reused, and held weakly, so that the next full collection frees them.

| From the first to the last block written, median of four | New import | 5,700,000 edits |
| --- | --- | --- |
| New arrays | 224 ms | 458 ms |
| **Reused arrays** | 176 ms | 348 ms |

Two designs were considered and not built:

- **Editing before the keys of the text have arrived**; see [join-size-bound.md](join-size-bound.md).
- **Keeping the encoded oldest table at the source.** The newer tables would follow with their superseded
  records, which is up to a third more bytes.

## What limits the time of a join

After 10,000,000 edits a join should take at most 1.25 times as long as that of a new import. In these runs all
peers and the driver share three virtual EPYC cores of a busy machine. Four alternating series gave factors of
1.24, 1.36, 1.44 and 1.50. The first was sampled with `perf`, from the request to the first saved edit:

| CPU time, mean of five joins | New import | 10,000,000 edits | Difference |
| --- | --- | --- | --- |
| Java code of the source's workers | 373 ms | 641 ms | 268 ms |
| Java code of the joiner's workers | 280 ms | 554 ms | 274 ms |
| Zstandard on both sides | 59 ms | 119 ms | 60 ms |
| Compilers, collectors, event loops, kernel and other processes | 536 ms | 707 ms | 171 ms |
| Sum | 1,248 ms | 2,021 ms | 773 ms |
| Wall time | 514 ms | 773 ms | 259 ms |

The cores are saturated while chunks flow, and 773 ms on three cores are the 259 ms. As a control, the source
sent its table files without transcoding in every other join (medians of six):

| Live part | New import | 10,000,000 edits | Factor in time |
| --- | --- | --- | --- |
| **Transcoded** | 1,016 ms, 6.6 MB | 1,418 ms, 14.1 MB | 1.40 |
| Copied, as in a catch-up | 852 ms, 15.1 MB | 1,038 ms, 31.1 MB | 1.22 |

On these cores a join therefore meets either the factor or the limit of 15 MB. Transcoding stays: the further
17 MB cost 0.14 s at 1 Gbit/s, and more than transcoding below about 350 Mbit/s. On two machines the two sides
also run in parallel, which was not measured.

| Attempt | Result |
| --- | --- |
| Scans without copies, and token lookups in batches (kept; not measured apart) | A new import: encoding 372 to 288 ms, decoding 232 to 170 ms |
| A far id as one symbol, and a repeated timestamp as none (kept) | An aged manual: 475 to 453 ms, and 313 to 304 ms |
| A joiner syncs its table every 8 MB instead of every 1 MB (kept) | Writing 44 MB alone: 98 to 112 ms became 59 to 74 ms |
| Varints and ids coded without branches | 688 to 684 ms, and 495 to 488 ms. The guess that mispredictions dominate was wrong. |
| Chunks of 256 KB, to fit the L2 cache | 8% slower, and 0.3 MB more |
| The optimizing compiler, warm | 702 to 511 ms, and 496 to 343 ms. A joiner is never warm. |
| Loading the codec while the links start | 1,243 to 1,129 ms for the import, and 1,537 to 1,637 ms for the aged manual: noise |
| `Column.writeByte` small enough to inline (kept) | An aged manual: 700 to 645 ms, and 488 to 477 ms. The minima differ by only 1%. |
| Inlining the bit stream and the id model too, by JVM options | No faster than with `Column` alone; with all of `FieldCopier`, 11% slower than that |
| Early returns for small numbers and near ids | 645 to 647 ms, and 477 to 478 ms |
| Prediction tables of a quarter to an eighth of the size | 2 to 3% faster, and 0.14 MB more |

The codec's times are medians on one thread. Two versions of the code alternate every 4 MB in one JVM.

### On six cores

The guess was that the pipeline leaves cores idle. Variants alternated in one run, with five to seven joins each. Cells are
the time from the source's offer until the joiner's table is durable, as a difference of medians.

| Variant | New import, two series | 10,000,000 edits |
| --- | --- | --- |
| **4 chunks encoded and 5 decoded at once, a window of 16** | 338, 355 ms | 629, 644 ms |
| 8, 8 and 32 | 384, 348 ms | 569, 590 ms |
| The same with 6 workers instead of 4 | 361 ms | 635 ms |
| The same with 4 workers and one `fsync` | 365 ms | 618 ms |
| The first with one `fsync` | 370 ms | 564 ms |

Deeper queues may save 55 ms of that phase, but the whole join was 128 ms faster in one series and 28 ms slower in the other, and the
gain did not repeat with one `fsync`. They also hold more memory on both sides, and were dropped. The threads' scheduler statistics for the same phase, as means of five joins:

| CPU time | New import | 10,000,000 edits |
| --- | --- | --- |
| The source's workers | 302 ms | 722 ms |
| The joiner's workers | 307 ms | 726 ms |
| Compilers | 154 ms | 246 ms |
| Event loops | 93 ms | 186 ms |
| Collectors, which stop the other threads | 39 ms | 78 ms |
| Idle | 364 ms | 604 ms |
| Everything else | 73 ms | 120 ms |
| Six times the wall time | 1,332 ms | 2,682 ms |

Four series of 9 to 24 joins gave factors of 1.17 to 1.27 for the whole join.

## A join that waited for compaction

In the two series of variants, 2 of the 45 joins after 10,000,000 edits took 7.0 and 7.7 s. In the one that was traced, the source took 6.3 s to write the joiner's checkpoint,
which had merged all live tables. Such a checkpoint also merges segments of the memory area, so its time grows with the history.
Series of five had never met it.

That checkpoint now merges at most 4 MB. A joiner that arrives during a larger merge gets the previous checkpoint, and the log
as a catch-up. The same sequence of 24 joins then had a median of 1.06 s and a maximum of 1.45 s. A join can still
wait for the archiving of a log, or for the installation of another peer's checkpoint.

## Killing real processes

`KillAtEachStepTest` first numbered the storage steps of a process, and killed one process for each number.
A checkpoint and the fetch of old edits run concurrently, so the numbers shifted between processes, and one
run never reached the rename of an archive file. Steps are now named by operation, kind of file and
occurrence. Neither version found a fault in the product.
