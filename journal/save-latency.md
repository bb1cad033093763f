# The tail of the save time

## Problem

A save must be acknowledged within 5 ms at p99, also during a merge, a checkpoint or an export.

## Method and floor

`SaveControl` is a save without Keel: a one-byte request over loopback, a write into a preallocated file,
`fdatasync` and a reply, timed from the scheduled moment. It ran at the same time as the peers, at their rate.
Each timed peer got 125 saves a second and received the rest of 1,000 edits a second. All used four cores
of a virtual machine whose disk and other cores were busy (load average 20 to 36).

| 125 saves a second | p50, ms | p90, ms | p99, ms |
| --- | --- | --- | --- |
| The control, two runs | 1.2, 1.3 | | 6.8, 6.3 |
| A peer outside checkpoints, in the same runs | 2.2, 2.0 | 3.3, 3.6 | 17.2, 11.5 |
| The control, three runs without the remote edits | 1.5 to 1.7 | | 3.7 to 5.7 |
| A peer without the remote edits, in one of those | 2.3 | 3.9 | 8.0 |
| The same with its data in memory (`tmpfs`), in two | 1.6, 1.7 | 2.4, 2.6 | 4.3, 4.3 |

The 0.2 ms of an `fdatasync` in `storage-log.md` are for back-to-back calls on a lightly loaded machine. Here
the control itself reaches or misses 5 ms. Keel adds about 0.8 ms at the median. That is CPU time: a peer with 500
saves a second used 1.1 ms for each, of which 27% went to parsing and applying the request, 13% to the sync
thread, 13% to the reply, and 17% to the rounds that send the edit.

Of the 492 saves over 5 ms in the longer run (of 12,305), 21 met a young collection (3 ms, one in 2 s), 23 a full one
(51 and 61 ms, one a minute), and 39 a late client. The other 409 met none of those. In a profile of 38 s, the
event loop was never busy for 5 ms in a row, so they waited for the disk or for a core.

## During a checkpoint

Archiving decoded the whole log first. Those edits survived a young collection, which had to copy them.
The log is now archived one block at a time. Two peers side by side for 100 s, 20 collections during checkpoints each:

| | Median pause, ms | Longest four, ms | Saves over 5 ms that met a pause |
| --- | --- | --- | --- |
| Whole log | 4 | 7, 9, 11, 12 | 18 of 153 |
| **One block at a time** | 2 | 3, 4, 4, 5 | 5 of 195 |

The p90 of those saves fell from 8.0 to 5.8 ms. Their p99, 14 and 19 ms, is the second-slowest save, and
did not differ from that outside checkpoints (16 and 17 ms). A checkpoint runs for about 2% of the time.

## During an export

An export allocates enough for 40 to 60 young collections a second, of about 1 ms each. In the two runs above, saves
had a p90 of 4.4 and 3.5 ms and a p99 of 10.4 and 8.0 ms; with the data in memory, 1.9 and 4.8 ms. An export also takes a
core. With two exporting peers and the driver on four cores (`keel-bench run export`), the p99 was 30 ms.

## During a heal

The guess was that collections alone set this tail. They do not. Three runs each of
`keel-bench run laptop --peers 2 --rate 250 --heals 1`; with about 130 saves in a heal, the p99 is nearly the maximum.

| | Save p50, ms | Save p99, ms | Heal, ms |
| --- | --- | --- | --- |
| Default | 4.8 to 6.1 | 18, 22, 41 | 511 to 619 |
| No collection at all: a young generation of 5 GB | 3.7 to 5.0 | 16, 16, 17 | |
| Default, a later commit | 2.9 to 4.2 | 22, 23, 63 | 473 to 565 |
| Batches of 8 KB instead of 32, alternately with that | 3.4 to 4.1 | 17, 17, 74 | 584 to 677 |

A save passes the event loop twice, for the request and after the `fsync`, and waits for a round each time.
A round of a catch-up takes 1.5 to 1.9 ms at the median, 3 ms at p90 and 8 to 11 ms at p99. A heal also has 5 to 8 young
collections of 2 to 14 ms, which are 4 to 8% of its time. Either cause alone exceeds the target. Smaller batches cut the p90 of a round
to 1.8 ms, leave its p99, and cost a fifth more heal time, which is the more important figure. They were rejected.

The first control without collections had a p99 of 241 to 380 ms: the growth of the code cache triggers a full collection.
It needs `-XX:SweeperThreshold=90`. With the default heap, no such collection was seen.

The 1.5 s after a heal are worse than the heal: their p99 was 106 and 111 ms, and 6.7 ms with the large young generation.
That is the postponed full collection, which keeps the resident memory small (`jvm-memory.md`).

A full collection could also fall into the heal. It waited only if 3 MB had been promoted since the last poll, and a peer reported a
catch-up only once a second. Now the first batch of a backlog postpones it. Three alternating runs of three heals, with 16 peers on an idle machine:

| | Slowest save, ms | Save p99, ms | Median of the nine heals, ms |
| --- | --- | --- | --- |
| Before | 92, 72, 24 | 17, 18, 15 | 600 |
| After | 48, 21, 31 | 20, 15, 15 | 538 |

## At higher rates

`benchmarks/scripts/steady.sh DIRECTORY 4`, twice. Two peers edit, and all four share four cores with the driver.

| Edits a second | 1,000 | 2,000 | 4,000 | 8,000 |
| --- | --- | --- | --- | --- |
| Save p99, ms | 8.3, 15 | 23, 20 | 66, 73 | 301, 140 |
| Visibility p99, ms | 22, 27 | 28, 25 | 74, 56 | 223, 105 |

The control's p99 after the first column was 2.8 and 371 ms, so the shared disk decides much of the first row.

## Not kept

The log grows by 256 KB of zeros, and the next `fsync` writes them. That costs 0.4 to 0.7 ms
(`SaveControl` with `262144 append` against `900 overwrite`, three alternating runs). Starting that `fsync` at
once, so that no save pays for it, left the p99 within the noise (17.2 against 15.8 ms), and would
make four times as many syncs in a catch-up.

## Recent replies in a hash table

`ReplyIndex` kept them in a `TreeMap`, which was 13% of a pipelined save. `pipelining.mjs`, two cores, alternately at a load average of 30, the second and
third 50,000 saves of two processes: 14,900 to 18,200 a second with the sorted map, and 17,300 to 22,700 with a hash table. The first 50,000 reach 11,300 to 11,900.

## After many compositions, in format 5

Each composition starts a log with a mirror, and the next save waits until all of them are durable. A desk merges about 45 in an ordinary heal,
and a laptop over 100 in a heavy one. `SealedLogSyncTest` counts, from the merge to the reply of one save:

| | 25 compositions: opened files, directory syncs | 100 compositions |
| --- | --- | --- |
| Before | 1,161, 29 | 15,861, 104 |
| **Now** | 238, 4 | 913, 4 |

For each new log, the event loop had opened every earlier log and mirror. The two `fsync` calls for each composition remain, and now run on idle workers too.
The time that this saves on a real disk was not measured.

A due checkpoint waited 2 to 8 s after the last *committed* composition, so a merge that took longer had to share the cores with a checkpoint.
That may be why a slow laptop used twice the CPU time; it was read from the code, and not measured. The delay now restarts while the peer is catching up, for a minute at most.

| Tried on the fixtures of `jvm-profiles.md` | Result |
| --- | --- |
| Workers and C2 at nice +8; one core, 25 saves a second, two runs each | Save p50 22 and 15 ms against 41 and 32, p90 128 and 60 against 191 and 188, p99 385 and 316 against 508 and 474. Not adopted: on Linux it needs `ThreadPriorityPolicy=1`, which also overrides a root user's `nice`, and a merge would lose to the laptop's other programs. |
| Postponing a full collection by the growth of the last seconds, up to 128 MB, instead of that of the last 500 ms | Adopted. No full collection fell into the first second after a heal of 80,000 edits in three runs, against two of three. It comes a few seconds later. The guess that the limit would lower the peak of a heavy heal was wrong: 464 and 502 MB against 399 and 510. |

What stands in the way of 50 ms and 350 MB:

- A full collection takes 60 to 260 ms, about once in 10 s during and after a heavy heal. Every save in it waits.
- A save wakes two threads five times, for three consecutive `fsync` calls. With workers and compilers on the same one or two cores, each wake-up queues.
- The merge of 980,000 edits has about 100 MB live, and the rest of the process takes 170 MB. The conflict count and the history then promote about 25 MB of garbage a second,
  so a lower peak needs more full collections.
