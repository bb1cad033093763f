# How edits travel between peers

## Second design: one tree

Flooding delivered each edit about seven times, 480 to 600 KB/s a peer. For 45 laptops that is most of a shared
300 Mbit/s before any heal. The target became 75 KB/s, and visibility may take 100 ms.

Both candidates are in the product's code; `-Dkeel.replication.flood=true` selects the second.
`VisibilityBenchmark 150 1 1000 wifi deaths` (the test kit's test sources) runs them in virtual time: 150 peers, 1,000
edits a second of 45 incompressible bytes, 1 ms a hop, no CPU cost. Three seeds; rates are for one peer.

| Design | Scenario | p99, ms | Writes/s | Sent, KB/s | A laptop, both ways with headers, KB/s |
| --- | --- | --- | --- | --- | --- |
| **Shared tree, lazy repair** | 45 laptops on Wi-Fi | 48-55 | 96-97 | 59 | 77-80 |
| | all wired, 15 lose power in 5 s | 143-260 | 92-102 | 58-60 | |
| Flooding on fast links, laptops as leaves | 45 laptops on Wi-Fi | 55 | 185-189 | 134-142 | 77-79 |
| | all wired, 15 lose power in 5 s | 47-51 | 239-243 | 194-198 | |

Flooding hides every death, but misses the traffic target by a factor of two. The tree meets it, and one seed misses the
250 ms for deaths by 10 ms; its worst delivery took 2.3 s. Six real peers sent 46 KB/s each with a p99 of 58 ms, on a loaded machine.

- **The first model of a tree, below, was too pessimistic** (80 ms at 15 ms rounds). It batched at every hop. Traffic
  away from the root is batched already, so only the root waits, 25 ms, and the others forward at once. A leaf then wakes once a
  batch, and the read throttle is no longer needed.
- **The tree is routed, not grown by pruning duplicates.** With 150 authors, several peers would prune one cycle at once, and nothing
  would keep a laptop from becoming a relay. This variant was reasoned about, not built.
- **A root that judged itself by its latest round trips** could abdicate after one stall. On 150 machines, a change of root made about 1,400 changes of
  parent in 3 s. Only the least of the last twelve samples counts now.
- **Repair only at the peer whose parent is silent** gave a p99 of 172 to 909 ms during deaths: near the root, all of a peer's links lead to
  its own children. The silence is now passed down the subtree as a flag.
- Each link has a DEFLATE context, after site ids, counters and timestamps are replaced by differences. The JDK frees an abandoned
  context, which zstd-jni leaves to its caller. Their ratios were not compared.

## First design: flooding

The rest of this file describes commit `6d6e3ac`, which has its code and `OverlayBenchmark`.

### Problem

An edit must be visible everywhere within 50 ms (p99, 150 peers, 1,000 edits a second), a receiver
may use 5% of a core, and a catch-up of megabytes must cross several hops within a second.

### Choice

Causal order comes from first-in-first-out links, so edits carry no dependencies. Live edits are
flooded in rounds. Larger runs are announced and fetched, in batches that are compressed once.

The round interval trades latency against writes. Measured on the simulated network of the tests
(virtual time, 0.2 ms one-way delay, no CPU cost, mean degree 4.9, one second of load, one seed):

| Round | p50 ms | p99 ms | Writes a second, each peer |
| --- | --- | --- | --- |
| 5 ms | 8 | 15 | 899 |
| 10 ms | 15 | 28 | 491 |
| **15 ms** | 21 | 41 | 342 |
| 20 ms | 28 | 52 | 266 |
| 25 ms | 33 | 63 | 219 |

At 1,000 peers, 15 ms gives a p99 of 59 ms and 323 writes. The first guess was 10 ms. The cost of a
socket wake-up (see `links-tls-provider.md`) calls for about 200 writes a second, which flooding
cannot reach within 50 ms. 15 ms is the longest interval tried that meets the latency target.

### Reading once a round

The claim above that flooding cannot get to 200 wake-ups was wrong: it counted writes. A live edit
waits for the next round anyway, so the receiver need not wake when it arrives. `ReadThrottle`
suspends reading after a round and resumes it for the next, so a receiver wakes once a round instead of
once for each link. Real peers that only receive 1,000 edits a second, side by side in one cluster, in percent of
a core over three intervals of 14 s:

| | whole process | event loop |
| --- | --- | --- |
| read each packet on arrival | 15.9, 15.0, 15.4 | 14.8, 14.2, 14.6 |
| **read once a round** | 9.3, 8.4, 8.3 | 8.0, 7.6, 7.8 |

The first version kept reading suspended in the round of a local edit, and did not restart the interval
there. The peers' rounds then stayed in phase, each hop waited a whole interval, and the simulated p99
rose to 56 ms in two seeds of five. With the read it is 37 ms in all five.

### More links instead of shorter rounds

On 150 machines with round trips of 2 to 3 ms, visibility had a p99 of 59 ms. `VisibilityBenchmark 150 1 2000 uniform`
(replication's test sources) runs the real replicator in virtual time, with 2 ms a hop for half a round trip and the
processing. It gives 44 to 47 ms. The machines' figure also includes the save, which took 6 ms at the median and 18 ms at p99.
An edit waits for up to a round at each hop, and arrives by the fastest of many paths. Either shorter rounds
or more links can save 10 ms. Three seeds each; the CPU time is computed from the fit in `receiver-cpu.md`.

| Round, ms | Least links | p99, ms | Writes/s | KB/s | Event loop, % of a core |
| --- | --- | --- | --- | --- | --- |
| 15 | 4 | 44-47 | 343-359 | 269-283 | 8.0 |
| 12 | 4 | 38-39 | 421-441 | 275-290 | 9.4 |
| 10 | 4 | 34-35 | 498-522 | 281-295 | 10.8 |
| 15 | 6 | 36 | 509-515 | 410-416 | 8.9 |
| **15** | **7, added slowly** | 34 | 563-571 | 457-463 | 9.1 |
| 15 | 8 | 32-33 | 666-668 | 544-548 | 9.6 |
| 25 | 9 | 46-47 | 470-473 | 577-581 | 7.1 |

A link costs a twelfth of a round, so links are the cheaper way in CPU time. The price is two thirds more bytes, for which there
is no target; `-Dkeel.replication.links=4` undoes it. The link count is the binary logarithm of the member count, from 4 to 7,
so fewer than 32 members pay nothing. Links above 4 are dialed one in 3 s and never during a catch-up, so a returning laptop
dials no more members than before.

| p99, ms | 4 links | 7 links |
| --- | --- | --- |
| 0.9 ms a hop, as on a LAN | 39-41 | 29-30 |
| One author makes nearly all edits | 48-53 | 40-41 |
| Each peer pauses for 40 ms once in 4 s | 49-58 | 36-46 |
| A tenth of the peers lose power | 46-49 | 35 |
| 1,000 peers, 3,000 edits a second | 59-60 | 42 |
| The 5 s after a split into thirds (`OverlayBenchmark 3`) | 1,081-1,157 | 204-1,008 |

A catch-up over round trips of 50 ms (`OverlayBenchmark catch-up`) reaches all peers in 755 to 805 ms instead of 855 to 910.
The protocol does not explain the 128 ms measured on 1,000 peers: that figure is from the seconds after a heal, on about one core a peer.

Aligning the heartbeats (`receiver-cpu.md`) exposed a test that had passed by luck. A laptop's streams waited until the relay had
confirmed all but 2,000 of its edits, and each neighbour then fetched the rest from the laptop. Over 24 seeds and heartbeat phases,
it uploaded 1.0 to 2.9 times its edits. With the streams waiting 500 ms longer, it is 1.0 to 1.1 times.

### Trees and explicit dependencies

`DisseminationBenchmark 150 1 15` (benchmarks module) models each design on one random overlay, and
checks causal order at every delivery. It is a model, not the product; for flooding it agrees with the
real replicator on the simulated network (p50 21 ms, p99 37 ms, 342 writes). A link outside an edit's
tree announces the edit within 100 ms, and a peer that lacks it fetches it. The trees are ideal and free,
and are not repaired. An explicit dependency list holds the direct predecessors only: 11 on average under
flooding, which is more bytes than the edit's 93. Ranges cover three seeds; rates are for one peer.

| route | causal order from | round, ms | p99, ms | p99 with 5 peers dead | writes/s | KB/s |
| --- | --- | --- | --- | --- | --- | --- |
| **flooding** | **links** | **15** | 37 | 37 | 341-346 | 267-272 |
| flooding | dependencies | 15 | 37 | 37 | 341-346 | 579-587 |
| shared tree | links | 15 | 80-83 | 148-178 | 112-113 | 117 |
| shared tree | links | 8 | 45-46 | 126-144 | 172-173 | 122 |
| shared tree | dependencies | 8 | 45-46 | 125-139 | 172-173 | 243-245 |
| per-origin trees | links | 15 | 159-162 | 162-163 | 476-483 | 179-181 |
| per-origin trees | dependencies | 15 | 63-64 | 125-126 | 321-325 | 283-284 |
| per-origin trees | dependencies | 8 | 33 | 113-114 | 497-500 | 249-250 |

Per-origin trees save no writes, since every link is in some tree, and their dependency lists cost
what the duplicates did. Without those lists, each announcement blocks its stream until the edit comes
by another path. A shared tree with 8 ms rounds is the real alternative: half the writes and bytes.
But it has twice the rounds, which are now the wake-ups, and one silent peer delays a whole subtree.
Only flooding keeps 50 ms while peers die.

### The same designs over real sockets

The model's trees were ideal and its authors uniform. `SocketBenchmark 150 1000 4 3` runs each design
as a protocol: 150 threads with loopback TCP links and 15 ms rounds, in real time on four cores. Authors follow
Zipf's law, 1,000 edits a second arrive as a Poisson process, and one in seven is a paragraph. Trees
build and repair themselves: a second link that brings an origin's edit is pruned, and a link whose
announcement is not followed by the edit within the graft timeout becomes the parent. It is a
prototype without TLS, log or merge. Every delivery is checked for causal order, and every survivor for
completeness. Ranges cover three seeds, run alternately (`benchmarks/results/dissemination.csv`).

| route | causal order from | graft timeout, ms | p99, ms | p99 while 10 peers go silent | writes/s | KB/s |
| --- | --- | --- | --- | --- | --- | --- |
| **flooding** | **links** | | 35 | 36 | 333-335 | 228-232 |
| flooding | dependencies | | 35-37 | 35-37 | 328-335 | 318-321 |
| per-origin trees | links | 30 | 87-91 | 101-109 | 334-338 | 105-107 |
| per-origin trees | links | 100 | 208-212 | 265-272 | 234-237 | 104-107 |
| per-origin trees | dependencies | 30 | 72-74 | 83-85 | 344-347 | 150-152 |
| per-origin trees | dependencies | 100 | 126-131 | 194-206 | 244-253 | 154-157 |

The choice stands. Trees halve the bytes, but none meets 50 ms even without a fault, and CPU time is
1.0 to 1.3% of a core in every row. The likely cause is that an edit waits at each hop for predecessors that travel
on other trees; the short timeout then grafts 6 to 10 times a second without any failure.
Dependencies buy flooding nothing for 39% more bytes. The model had overstated that cost (115%), in part
because its ids are 11 bytes and the prototype's 6. The first run saturated the cores before the JIT
compiler had caught up (p99 10 s), so the benchmark now warms up.

### Pushing or pulling bulk edits

`OverlayBenchmark catch-up` (replication's test sources) runs the real replicator in virtual time: one
of 150 peers returns with 0.96 MB of incompressible edits, over round trips of 50 ms with unlimited
bandwidth. Five seeds each.

| | until all hold them, ms | received by each peer, MB |
| --- | --- | --- |
| **announce and fetch** | 600-635 | 0.96 |
| push (`-Dkeel.replication.push=true`) | 450-475 | 3.62-3.75 |

Pushing saves a round trip a hop, which is nothing on a LAN. Where round trips are long, bandwidth
is short too: the extra 2.7 MB take 1.1 s at 20 Mbit/s.

Real peers confirm it. These are 27 peers on 12 machines, one core each and two for the laptop, with
`keel-bench run laptop` and the switch set alternately. Traffic is that of all peers during the heal. The
last two pulls on Wi-Fi ran after the pushes, because slow pushes had made them miss their slots.

| network | | heal to identical, s | sent, MB |
| --- | --- | --- | --- |
| LAN, 3,000 live edits a second | **announce and fetch** | 1.66, 1.74, 1.64 | 76-84 |
| | push | 1.67, 1.73, 1.75 | 326-334 |
| laptop on 50 ms, 2% loss, 20 Mbit/s, 1,448-byte segments | **announce and fetch** | 6.0, 6.8, 6.0 | 87-93 |
| | push | 16.3, 18.5, 14.4 | 426-453 |

### Fetching from all neighbours

With 50 ms round trips and 2% loss, the Mathis formula gives a TCP connection about 250 KB a second,
and 60,000 edits compress to 3.3 MB. A batch was fetched from whoever announced it first, so one or two
links carried most of them. Now a link has at most two runs of 192 KB outstanding.
`OverlayBenchmark slow-links` limits each link to that rate; four links need at least 3.3 s. Five seeds:

| | catch-up, ms | received, MB |
| --- | --- | --- |
| first announcer | 5740-8625 | 3.63-3.80 |
| **bounded runs** | 4295-4530 | 3.95-4.03 |

The 3 s target for poor Wi-Fi thus needs more links or smaller edits.

### When the merge is slower than the links

A laptop that starts merging late finds the whole backlog on every link. Each neighbour has merged the
other laptops' edits in another order, so a batch from one link holds parts of several from the next.
Fetching from all of them then buys nothing. Now, while one link has delivered more than a run that is not
yet merged, the others fetch nothing. `OverlayBenchmark heavy-shift` has 20 laptops among 50 peers, with merge times
that differ threefold. Five seeds; bytes are relative to the laptops' edits, and include the live load:

| | slowest peer, ms | received by a laptop | by another peer | packets, thousands |
| --- | --- | --- | --- | --- |
| all links | 5290-7190 | 1.56-1.62 | 1.12-1.18 | 256-285 |
| the link that is ahead | 5285-7160 | 1.16-1.18 | 1.09-1.15 | 209-243 |
| the same, and a neighbour's own edits at once | 5280-7160 | 1.18-1.23 | 1.07-1.15 | 207-251 |
| **the link that is ahead, with writes every 10 ms** | 5080-6895 | 1.12-1.20 | 1.08-1.16 | 168-204 |

The guess was that a laptop's upload would wait too long behind a relay's other work. The median peer's time moved by at most 20 ms
without the exception for it, so that was dropped. `slow-links` is unchanged, at 4240 to 4425 ms.

### Considered, not built

- Relaying a batch before merging it saves a merge a hop, but spreads an invalid edit to every peer.
  Batches of 32 KB that are relayed after their merge pipeline almost as well.
- Slicing inside a batch lets a local edit depend on a merged prefix that is not yet relayed. That
  breaks causal order, so the batch is the unit of merging.
