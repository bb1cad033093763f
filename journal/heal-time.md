# Where a heal spends its time

## Problem

A laptop that returns with 20,000 edits, against 60,000 of the others, should be identical to them
within 1 s. At first it took about 1.2 s on a quiet machine; the sections are in the order of the work.

## The parts

A build with timestamps at each step ran `keel-bench run laptop --peers 12 --editing-peers 8 --heals 2`
with nftables partitions, on a 32-core virtual machine at a load average of 30 to 40. The two heals took
1.70 and 1.33 s; the run was stopped before its export check. Times are wall times, and the parts overlap. The limits are estimates.

| part | measured | limit |
| --- | --- | --- |
| noticing | not timed here; 53 ms median in `replication-overlay.md` | half the probe interval: 63 ms |
| handshakes and version exchange, until the laptop's first announcement | 75 ms (first heal) | four round trips and a signature: 3 ms |
| transfer to the laptop | 3.0 to 3.3 MB, fetched ahead of the merge | 26 ms at 1 Gbit/s |
| **merge on the laptop** | **840 and 1,099 ms** | 20 ms at four cache misses an edit |
| the rest of the laptop's event loop: TLS, announcements, serving its own edits, live edits | 180 and 470 ms | |
| relay and merge of the laptop's edits on the others | done after 0.2 to 0.8 s, in parallel | one merge of 20,000 edits, plus a batch a hop |

In a profile of a catch-up, the merge was 69% transformation and resolution, 10% decompression, 8% the
log write, and 5% parsing. The laptop was the slowest peer in each of the six heals that were traced, and
its one thread is the bottleneck. Relays finish before it, so their number matters only when they
share cores with it.

## Before and after

Commits `68e393f` and `29317ac`, alternately on an otherwise idle 32-core AMD EPYC virtual machine, with
proxy partitions. Between them are the first compiler tier, one read a round, the fixed young generation
and bounded fetches, besides changes to storage. All exports were identical and valid.

    bin/keel-bench run idle usual laptop --peers 16 --editing-peers 8 --seconds 9 \
      --warmup-seconds 6 --heals 1 --hold-seconds 2 --bulk-rate 6000

| | before | after |
| --- | --- | --- |
| heal to identical, ms | 1429, 1215, 1101 | 1284, 1196, 1170 |
| CPU during the heal, % of a core a peer | 93, 112, 105 | 44, 48, 52 |
| save p99 during the heal, ms | 34, 33, 29 | 19, 23, 19 |
| resident after the heal, median MB | 212, 218, 222 | 164, 164, 166 |
| usual load: CPU of a receiver, % | 32, 33, 35 | 6.6, 7.6, 6.4 |
| usual load: resident, median MB | 177, 193, 184 | 135, 137, 135 |
| usual load: save p99, ms | 7.2, 7.4, 9.0 | 3.7, 4.8, 3.9 |
| usual load: visibility p99, ms | 29, 28, 27 | 27, 26, 26 |
| the first 9 s without edits, CPU % | 3.0, 2.1, 3.3 | 3.4, 7.0, 5.2 |

With a core for each thread the heal is no faster; it needs half the CPU time, which matters when peers
share cores. The last row was taken seconds after the peers joined, and its rise is unexplained.
Peers that had been idle for longer used 0.6% on a busy machine, of which 0.5% in the event loop.

## On 150 machines, the laptop was swarmed

With 16 peers the heal took 1.2 s. On 150 separate 2-core machines, 20 heals at commit `9e4c5ea` took
1.8 to 3.0 s (median 2.2 s; three of them ran under a profiler). The first guess was the first compiler
tier. A profile and a collector log of the laptop showed other things:

- It held 15 links, because every peer that had found it unreachable was probing it. Each link announced
  the same 60,000 edits and read the laptop's 20,000 from the archive. Only 55% of the event loop's
  samples were in the document.
- Two requested full collections fell into each heal: 88 and 157 ms, then 87 and 73 ms.
- The log's growth started a checkpoint in the middle of the merge.

Now surplus links wait up to 1.5 s for their version exchange (`ExchangeGate`), and the checkpoint and
the full collection wait for the merge. The three changes were measured together only. The laptop was
then restarted with other JVM options after every third heal:

| the laptop's JVM | heal to identical, ms |
| --- | --- |
| the default | 1505, 1664, 1313 |
| a young generation of 48 MB instead of 12 | 1198, 1337, 1411 |
| both compilers | 1834, 1639, 1301 |
| both compilers and 48 MB | 1631, 1362, 1456 |

So the guess was wrong: the optimizing compiler gains nothing in the first minute. The larger young
generation may gain 10%, which is within the spread, and costs up to 36 MB on every peer. Neither was kept.

## The heavy shift

300,000 offline edits against 1,000,000 took 22 to 29 s. In the first profile (4 peers and the driver
on 6 cores, 42 s under the profiler), the laptop's event loop and collector used 16.1 s of CPU time in
16 s: 34% in `Document.integrate`, 33% in garbage collection, and the rest in live saves, links and the log.
Young collections came every 25 ms and took 5 to 10 ms. No tuning of that merge could reach 5 s.

The changes below were compared by replay: the data directories from just before a heal are copied,
new JVMs start behind a packet filter, and the filter is removed. The only live load is 100 saves a second on two peers.
The machine had a load average of 20 to 40, and **each figure is one run**, so differences below 10%
mean nothing. The core changed at the same time, so compare within a row only.

| change, by itself | before, s | after, s | kept |
| --- | --- | --- | --- |
| Catch up from a checkpoint (2 laptops); includes decoding on workers | not replayed; 22 to 29 in the benchmark | 11.4 | yes |
| A fixed young generation of 96 MB, tenured at age 1 (2 laptops) | 11.4 | 9.3 | no: resident memory |
| A young generation that grows after full collections, with survivor spaces (2 laptops; the second run profiled) | 10.3 | 10.6 | no: half the collections, each twice as long |
| Send the existing checkpoint, and reapply own edits in 32 KB batches instead of 1 MB (4 laptops) | 8.4 | 8.5 | yes: no gain here, where the sources had little to write; it bounds the wait of a later request |
| A young generation that grows at each young collection (4 laptops); see `jvm-memory.md` | 8.5 | 6.9 | yes |
| Up to 40 MB of deferred edits instead of 6 (4 laptops) | 6.9 | 6.0 | yes, as 24 MB |

Three more changes were not measured by themselves: merging pauses during the download, a backlog
postpones checkpoints for up to 10 s instead of 3, and overlapping downloads share their encoded chunks.
Two downloads had cost their source 1.7 s of CPU time.

**When a checkpoint is faster.** Downloading and storing 45 MB of tables took 2 to 3 s, or about 55 ns
a byte. Merging took 10 to 25 µs for an edit of about 95 bytes, collections included, or 100 to 260 ns a
byte. The rule counts a byte of each alike, which leaves a margin for the checkpoint's other costs: the
source's CPU time, and a history that has to be fetched afterwards. Edits that only the receiver has
are subtracted, since it applies them again. An even split therefore always merges.

With all of these, commit `4c43cc8` on an otherwise idle 32-core machine, all checks passed:

    bin/keel-bench run heavy-shift --peers 12 --offline-peers 4 --bulk-rate 30000 --heals 1 \
      --hold-seconds 1 --warmup-seconds 2 --export-count 3 --seed SEED

| | three runs |
| --- | --- |
| slowest laptop, s | 6.04, 6.02, 6.09 |
| slowest other peer, s | 3.82, 3.78, 3.77 |
| save p99 during the heal, ms | 103, 89, 93 |
| resident a second later, median MB | 312, 331, 305 |

These runs predate the probing fix below. The target of 5 s is missed. Every peer merges the laptops' 300,000 edits, which takes 3.7 s, and a
laptop starts on that only after about 2.3 s of download and installation. Each of these four laptops
reapplies 75,000 edits of its own; each of 45 would reapply 6,700.

## The laptop's event loop

After reading, compression and decoding had moved to workers (0.2 s of CPU time in a heal), a profile of
two warm heals gave, for each: 377 ms in `Document.integrate`, 48 ms for the log and its bookkeeping, 28 ms
for staging and relaying, 144 ms for links, live edits and HTTP, and 175 ms of young collections. The move
was not timed by itself. The collector was the largest part outside the core:

| the laptop's JVM, replayed once each | young collections | their total, ms |
| --- | --- | --- |
| 12 MB with survivor spaces (before; two runs) | 28, 28 | 177, 193 |
| the parallel collector, 2 and 4 threads | 30, 30 | 196, 207 |
| tenured at age 1 | 19 | 143 |
| a fixed 24 MB | 9 | 90 |
| **growing, everything tenured at once** | 13 | 102 |

| then, three alternating replays | heal, ms | young collections, ms |
| --- | --- | --- |
| that setting | 918, 856, 932 | 101, 92, 101 |
| **with compact object headers** | 891, 713, 803 | 92, 83, 85 |
| with those and transparent huge pages | 1002, 980, 1113 | 184, 182, 178 |

Huge pages had helped a merge in one process by 15%. On a peer they doubled the collections, probably
because a growing heap has whole huge pages cleared within the pause.

Relaying a batch before merging it was not built: with 16 peers the others finish in 0.43 s and the
laptop in 0.63 to 0.81 s (100,000 nodes, two heals). Logging batches as they came would save under 5%.

## Faster probes made a heal slower

An isolated peer with unsent edits now probes every 60 ms instead of 125, which should save 30 ms on average. Nine heals
of 16 peers on a quiet machine then took 2.0 to 2.6 s, and all peers were late alike. With dropped
packets the delay did not appear; behind the benchmark's proxy it did. The proxy accepts a connection and
passes nothing on, so each probe blocked its address for 3 s and held one of the attempts for 15 s.
The faster probes used up both, and then none was sent. Now such probes are spread
evenly, and the oldest unanswered handshake makes room. Five heals each behind the proxy, with a tenth of the edits:

| | heal, ms |
| --- | --- |
| before | 487, 1739, 285, 538, 288 |
| after | 378, 181, 611, 197, 194 |

The test for this still found a second without a probe, when every candidate had a pending handshake.
Such addresses are now probed again.

Commits `4c43cc8` and `47384fb`, alternately on an otherwise idle 32-core machine, with proxy partitions.
Other changes lie between them too. All checks passed.

    bin/keel-bench run laptop --peers 16 --editing-peers 8 --warmup-seconds 3 --heals 2 \
      --hold-seconds 1.5 --bulk-rate 12000 --export-count 2 --seed SEED

| | before | after |
| --- | --- | --- |
| heal to identical, ms | 2485, 2524, 2364, 2432, 2498, 2253 | 806, 659, 863, 544, 617, 667 |
| save p99 during the heal, ms | 23, 17, 13 | 17, 23, 17 |
| resident after the heals, median MB | 155, 146, 167 | 165, 145, 154 |

## Saves during a merge

The target of 5 ms is missed. A save passes the event loop twice, and may each time wait for one
batch (2 to 4 ms); its p99 is set by young collections of 8 to 14 ms, and up to 45 ms in the heavy shift.
Shorter slices cannot fix that, and the low-pause collectors cost too much memory (`jvm-memory.md`).
A control without collections misses the target too; see `save-latency.md`.

The 3.9 s that saves seemed to wait during a burst were the benchmark's: the burst and the live load
shared one queue of connections in the driver. The peer already serves its connections in turn.

## A laptop on Wi-Fi uploaded its edits seven times

With real TCP at 50 ms, 2% loss and 20 Mbit/s, a laptop among 27 peers took 6.0 to 6.8 s, and even the others
took 2.7 to 3.4 s to get its 1.1 MB. Loss was the first suspect, but the machines use BBR. The laptop had
seven links, and it was the first to announce its edits on each, so seven copies would fill the uplink for 3.1 s, with
its own fetches queued behind them. `UploadGate` now lets one neighbour fetch first. With 10 peers the
sockets' counters then showed one upload of 1.0 MB, and about 5.5 MB coming in at 2.4 MB a second, which is the
link's rate. The heals took 3.8, 2.9 and 2.9 s. The gain is not isolated: the peer counts differ, other
changes lie between, and one earlier heal with 10 peers had taken 3.3 s.

## The heavy shift on 150 machines

With 45 laptops on 2-core machines it took 11.9, 11.9 and, under a profiler, 11.3 s, against 6.0 s with 12 peers
on one large machine. The peers that had stayed connected needed 8.9 to 9.8 s. A profile of seven of them
over the first 9 s, and every peer's CPU time by thread and second, showed:

| share of the process's samples | |
| --- | --- |
| `Document.integrate` | 23% |
| writing a checkpoint, from about the fifth second | 19%, of which 7 points apply deferred edits |
| the collector | 12% |
| applying deferred edits on the event loop, in gaps between batches | 6% |
| reading edits for neighbours; encoding checkpoints for laptops | 6%; 4% |

The median peer's event loop was busy for 4 s and then had gaps, in which the checkpoint and the rewriting
started. The slowest laptops spent 2 to 3 s on the checkpoint's download and were then busy for 9 s, with
both cores nearly saturated.

A backlog now postpones a checkpoint for two more polls, and the pause before rewriting grows with the
number of batches. One run then took 10.6 s (the connected peers 8.6 s). That run also had the backlog
threshold at 320 KB a second instead of 1.5 MB, from a misreading of the default log size. It would postpone
checkpoints under a steady 3,000 edits a second, so it was put back, and the result was not measured again.

That broke the promise of 10 s. Three more causes were then found.

| cause | change | gain by itself |
| --- | --- | --- |
| A catch-up used the join's encoding, which saves bytes at the price of CPU time on both ends: 1.3 s on the source and 0.7 s on the laptop, on a loaded machine | Send the table files as they are, with zstd level 1 | On a quieter machine, 0.45 to 0.5 s of each side's storage threads became 0.3 s. The traffic of a heal rose by a fifth. |
| A link's queue overflowed at 4 MB, so a relay read from storage, and compressed again, batches that it had just held | Keep up to 32 MB of batches, shared by all links | Simulated with 150 peers: the median peer read 250,000 edits from storage instead of 1,000,000, and received 18 MB instead of 24 |
| `ExchangeGate` and `UploadGate` delayed the very link on which a laptop would learn of the checkpoint | Neither delays a link whose ends differ by 700,000 ids | Simulated, with assumed CPU costs: the slowest laptop took 4.4 to 4.6 s instead of 4.9 to 5.1 |

As the download is cheaper, a checkpoint is now advised when it saves a third of the tables' size.
Commits `720a42e` and `7333345`, alternately on an otherwise idle 32-core machine, with two cores for each peer.
Changes to the merge lie between them too. All checks passed.

    bin/keel-bench run heavy-shift --peers 14 --cores-per-peer 2 --offline-peers 6 --bulk-rate 25000 \
      --heals 1 --hold-seconds 5 --warmup-seconds 2 --export-count 1

| | before | after |
| --- | --- | --- |
| slowest laptop, s | 7.03, 6.44, 5.74 | 4.75, 4.48, 3.14 |
| slowest other peer, s | 3.85, 3.51, 3.52 | 3.49, 3.34, 2.79 |
| peak resident memory of the worst peer, MB | 638, 597, 584 | 449, 410, 400 |
| traffic during the heal, MB | 328, 353, 329 | 410, 403, 363 |

Replays on a shared machine were useless for this: the same build and data healed in 5.4 to 6.3 s at a load
average of 39, and in 1.5 to 2.8 s at 20. Not built: a checkpoint that already includes the other laptops' edits.
A laptop would wait for the source's merge instead of doing its own, which takes as long.

## 150 to 1,000 peers

At 150 peers the 20 heals took 0.87 to 1.46 s (median 1.09), rising as the manual aged by 1.7 million edits. The
connected peers had the laptop's edits after 0.79 s at the median; the laptop was the slowest. At 1,000 peers with one
core each it is the reverse: the laptop took 1.3 to 1.5 s and the slowest other peer 2.3 to 2.7 s, about the
same with 50 ms and 2% loss on every link. That suggested peers short of CPU time, not hops.

The control was the same load, 3,000 edits a second, on only 48 machines with one core each. It healed no faster,
so the number of peers is not the limit. Every peer's threads were sampled from `/proc` eight times a second.

| | commit `9c3a052` | with the change below, on other machines |
| --- | --- | --- |
| slowest peer, s | 2.04, 2.02, 2.09, 2.26 | 2.34, 2.48, 2.40, 1.78, 1.88, 2.39 |
| the laptop, s | 1.54, 2.02, 1.57, 1.38 | 1.99, 1.20, 1.63, 1.57, 1.37, 1.47 |
| median peer, s | 0.87, 0.95, 1.23, 2.17 | 2.19, 1.16, 1.46, 1.02, 1.01, 1.30 |

The first run missed one of its five slots, and its third backlog lacked two edits. All export checks passed.

- The live load alone takes 53% of the median machine's core: 29 points are the peer's, and the rest the
  network tunnel's and the sampler's.
- In the five heals that were inspected, the machines that stayed busy longest had **no idle time** for most of the heal. They were
  writing a checkpoint, or were slow machines: over the second run, the busiest was idle for 14% of the time and
  lost 10% to its host, against 35% and 3% at the median.
- In one heal the laptop's relay was writing a checkpoint, and all peers were late with it. A second relay would
  cover that, but would double the upload on Wi-Fi, where the margin is smaller.

In the first run, six late peers had *started* a checkpoint during the heal: 1.9 MB, spread over two polls, stayed
below the threshold for a backlog. One merged batch now postpones the start. **That did not move the slowest peer**,
since some peer has always started just before. Pausing a running checkpoint was not built: the 2.40 s heal ended on
machines that wrote none. On one core, the target of 2 s is at the limit of the slowest machine's CPU time.

## The limit on two cores

Commit `62df76d` on 150 two-core machines, with the same sampling. The 20 laptop heals took 0.72 to 1.53 s (median 1.02);
the first eight were under 1 s and the last eight over it. Medians over the first 890 ms of a heal:

| ms | the laptop | another peer |
| --- | --- | --- |
| the event loop runs | 640 | 358 |
| it waits for a core | 116 | 74 |
| the collector runs | 78 | 34 |
| none of these, which includes noticing the heal | 56 | 424 |

The laptop received 6 MB meanwhile, which is 50 ms at 1 Gbit/s. So the network and the protocol have little left to give. The merge
is bound by [one core's instruction rate](merge-speed.md#what-stops-it). Only a merge on several threads would go further, and it was not built.

**The heavy shift still took 11.1 s**, although 14 peers on one machine had gained 30%. It followed those heals, so a laptop downloaded
a memory area of over 235,000 nodes. The median peer took 4.6 s (5.6 before) and the slowest connected peer 7.5 s (8.6).
Each peer's times until its log, which is written once a second, reported no backlog:

| s | median connected peer | fastest laptop | median laptop | slowest laptop |
| --- | --- | --- | --- | --- |
| until that report | 4.6 | 4.0 | 7.5 | 12.0 |
| the event loop runs | 3.2 | 2.0 | 4.0 | 6.2 |
| it waits for a core | 0.7 | 0.4 | 1.0 | 2.6 |
| the collector runs | 0.4 | 0.7 | 1.1 | 1.6 |
| system time, within the process's times | 0.8 | 1.1 | 1.9 | 2.8 |
| taken from both cores by the host | 0.2 | 0 | 0.2 | 1.8 |

- A laptop starts merging after 1.5 to 3 s of download and installation, and its event loop is then busy to the end.
- The laptops merge nearly the same edits, yet their CPU times differ threefold. Those times correlate (0.68) with each machine's
  CPU time for equal work in the earlier heals, so part of the spread is the machines'. The rest is not explained; the order
  in which batches arrive differs too.
- A laptop takes about 67,000 page faults as its heap grows. On eight one-core machines of the same kind, a program's first touch of a page took
  10 to 17 µs, and 2 to 3 µs for pages that the machine had just used. That accounts for about 1 s.
- The second slowest laptop reported at 10.1 s and the third at 9.9 s.

The promise of 10 s is therefore broken for a heavy shift on machines as slow as the slowest of these.

## What a laptop did twice

Those samples also show that a laptop received 85 to 104 MB in the first 12 s, of which about 55 were the checkpoint, and a connected peer
about 26. Profiles and message counts of replays with six peers, with the edits of 45 laptops, found three more kinds of needless work.

| cause | change | gain by itself |
| --- | --- | --- |
| After an installation every neighbour reads the backlog from its own log, in its own order, so their batches overlap | Fetch from [one neighbour while it is ahead of the merge](replication-dissemination.md#when-the-merge-is-slower-than-the-links) | Simulated: a laptop receives 1.17 times the edits' bytes instead of 1.58 |
| Each merged batch caused a write to every link | Write every 10 ms while a merge goes on | Simulated: 15 to 20% fewer packets |
| The commit of an installation merged tables like any checkpoint. Depending on the source's table sizes, that rewrote the whole manual and recompressed the memory area | It adds one table | In the profile of one such laptop, about 0.6 s of the commit's 0.9 s were that merge |
| A neighbour with a history gap advised a checkpoint all through the merge. At its end the peer followed the last advice, which was out of date | Only an advice after the backlog counts | No second download of 34 MB, which most peers made in the replays. The run on 150 machines shows none. |

Creating a Zstandard context for each column of a block was 80 of the 208 ms of that recompression; contexts are now reused.

**Together they did not shorten the heal measurably.** Commits `ef51581` and `8cba5ef`, alternately on an otherwise idle 32-core machine, with one
core for each peer and proxy partitions. The host took CPU time from the first pair of runs. All checks passed.

    bin/keel-bench run heavy-shift --peers 28 --cores-per-peer 1 --offline-peers 14 --bulk-rate 20000 \
      --heals 1 --hold-seconds 8 --warmup-seconds 2 --export-count 1

| | before | after |
| --- | --- | --- |
| slowest laptop, s | 7.65, 5.54, 5.37 | 5.72, 4.92, 5.63 |
| slowest other peer, s | 5.82, 4.31, 3.58 | 5.06, 4.38, 3.44 |
| traffic during the heal, MB | 961, 896, 877 | 806, 786, 817 |
| save p99 during the heal, ms | 117, 90, 91 | 93, 76, 72 |

On loopback, bytes and packets cost little. Of the event loop's samples in a replay, 57% are in `Document.integrate` and 9% in the log, and no other part has 7%.

Not built: leaving the old part of the memory area out of the download. Peers archive and merge their segments at different times, and a node that one
has always seen as deleted may have been visible on another, so a laptop's segments cannot stand in for the source's without comparing all records.
