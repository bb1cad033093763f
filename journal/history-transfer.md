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

These landed together and were not measured apart; docs/history.md has the result.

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

The codec's times are medians on one thread. Two versions of the code alternate every 4 MB in one JVM.

## Killing real processes

`KillAtEachStepTest` first numbered the storage steps of a process, and killed one process for each number.
A checkpoint and the fetch of old edits run concurrently, so the numbers shifted between processes, and one
run never reached the rename of an archive file. Steps are now named by operation, kind of file and
occurrence. Neither version found a fault in the product.
