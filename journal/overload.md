# Overload

## Problem

With 0.4 cores a peer, 1,000 peers fell into a state that they did not leave after the load. The aim: the further a peer is behind,
the less each edit costs it and its sources; and slowness alone makes no peer repeat work.

The traces of 100 peers of the far site, as means for one peer in 5 s:

| Seconds from the first small composition | -25 | 0 | 10 | 40 | 140 |
| --- | --- | --- | --- | --- | --- |
| Compositions merged | 0 | 11 | 75 | 141 | 107 |
| Their median edits | | 65 | 17 | 11 | 10 |
| Requests for state outside the tree | 32 | 16 | 5 | 1 | 0.3 |
| Changes of parent | 3 | 11 | 0.4 | 8 | 0.6 |

So there were two loops. Repeated work and changes of parent came first. A new link's first download may be composed, and that started the second loop.
In it, nine tenths of the event loops' stalls were in the rotation of logs.

## The number of compositions could only grow

A composition leaves a gap, and a gap is served as the composition that came. `Composer` needs ranges that follow each other exactly, and peers that
compose the same edits cut them differently. So each gap was a part of its own. A run of edits between two such parts was composed too, even a single edit.

| Option | Verdict |
| --- | --- |
| Trim a composition to what the receiver lacks, at the source | Impossible. An insertion that has cancelled with its removal is not named, and only the receiver's state has its id. |
| Compose overlapping ranges into their union | Not built. With many sites the union has holes, and filling them widens the composition at every hop. |
| The receiver encodes the transformed steps of a batch again | Not built. The result lacks a removal that a local edit has also made, so it would depend on edits that may not be durable or published. It was [built later](trimmed-compositions.md), with those dependencies named. |
| Never compose for a connected peer | Not built. The compositions of heals would still be cut up, and a peer far behind would pay for each edit. |
| **Bundle them** | Each member stays the composition that it was, so no merge rule is involved. A bundle has one log, one gap and one kept file. A source omits the members that its receiver holds. |

Live edits before the first gap and after the last stay edits. An [earlier design](replication-catch-up.md#what-failed) composed them too, and fed itself.
Only edits between two gaps join a bundle, which then replaces at least two compositions by one. A peer with two small compositions waiting requests no more, so its next bundle is larger.

With 60 peers in two sites on 12 cores of a machine at a load average of 100 to 240, one run each, in which the peers got about 0.1 to 0.2 cores:

| A peer of the far site, in 5 s of the first heal's last minute | `f2e1e797` | With bundles |
| --- | --- | --- |
| Compositions merged | 19 to 43 | 1.7 to 3.9 |
| Their median edits | 90 to 170 | 900 to 4,400 |

The heals took 91 and 136 s. The other work on the machine differed too much for those times to be compared.

## Stalls were taken for faults

`BusyPeersTest` stalls each of 60 peers in two sites once in 2 s, for a random time. Totals of 20 virtual seconds at 200 edits a second, for three seeds:

| Stalls of up to 1.5 s | Changes of parent | Connects | Requests for state |
| --- | --- | --- | --- |
| `f2e1e797` | 221, 348, 173 | 279, 466, 379 | 3,777, 4,056, 3,856 |
| A route is kept while the parent offers it; the allowance applies to links, repairs and requests | 116, 143, 224 | 113, 182, 190 | 468, 506, 598 |
| It also applies to claims, a standby's bypass and missing members | 5, 9, 56 | 27, 19, 36 | 319, 330, 421 |

With stalls of up to 0.6 s, the requests fell from 1,780 to 2,035 to 112 to 169, and the other counts were small before.

A link could instead learn its timeout from the silences that it has survived. That was not built, since a partition that ends would teach it the same.
A peer's own timers tell a lack of CPU time from a fault of the network. A delay of over 4 s is a pause or a suspension, and does not count.

The cost: while peers stall, a real failure is noticed up to 3 s later.

## Bundles alone did not suffice

A fault run on 1,000 real peers at 500 and 1,500 contended edits a second, with bundles and kept routes but no allowance, had not converged 190 s after the load.
Directories had 600 files instead of 6,000, and the median composition 725 edits. But each peer changed its parent 1.7 times a second, several roots coexisted for 20 s,
and peers merged many edits twice, since each source cuts them differently. Five changes followed:

- While a backlog waits for its merge, a peer asks only the tree, and a change of parent cancels no download.
- A peer that hears of a root for the first time takes over its neighbour's age of that claim, and remembers it for a minute. The guess was that routes to a lost root wandered.
  The simulator did not confirm it: 200 busy peers settled after the loss of their root with the allowance alone.
- It showed another storm. A busy peer's subtree dropped out of the reachable set for a moment, dozens of peers dialed one "missing" member, and that hub drew and lost children.
  A former child now counts for half an allowance longer.
- A peer takes a cheaper parent no sooner than two allowances after its last change.
- No subflows are dialed at an allowance of 1 s, since such peers measure near links as long.

200 peers in two sites, each stalling once in 3 s for up to 2 s, in the 30 virtual seconds after the loss of a gateway and its parent. Six seeds; the changes were not measured one by one.

| | Changes of parent | Seconds until an edit has crossed |
| --- | --- | --- |
| Before | 215 to 1,646 | 7.7 to 9.6 |
| After, if a former child counts no longer | 244 to 673 | 4.3 to 12.8 |
| **Half an allowance longer** | 215 to 447 | 7.6 to 9.2 |
| A whole one | 181 to 473 | 8.3 to 12.7 |

## One slow machine among fast ones

In a fault run on 1,000 peers at 100 and 300 edits a second, with all of the above, 99% of the peers had merged everything 9.8 s after the heal, and half after 3.8 s. The last needed 14.8 s, which fails P2.
The last five were on one machine, whose peers stalled seven times as long as those of any other. One of them accepted about 30 links in 10 s, probably because idle peers, which have no allowance, took it for missing.

Each peer now reports its busy neighbours as reachable. With 10 such peers among 100, their new links in 40 virtual seconds fell from a mean of 87 (13 to 235) to 39 (11 to 92), over 12 seeds.
Some bursts remain, and their cause is not known.

## What stands in the way

At 500 and 1,500 contended edits a second, `d6efa5cb` had no storm of changes of parent. 200 s after the load, the 1,000 peers had 150 versions instead of 1,000, so **they had still not converged.**
Later they had 99, and then their disks of 400 MB a peer were [full](bugs/full-disk-repeats-bulk-merge.md).

- Each peer merged compositions of 200,000 to 290,000 edits, of 130,000 that existed. Many sources had composed the same edits with different cuts, and a member that adds one edit is merged, logged and kept whole. `FragmentedHistoryTest` has that as an expected failure.
- A quarter of the CPU time encoded and decoded the contended records.
- Each peer still dialed about three links in 5 s. The traces do not say why.

## Costs for each gap

A source compares each gap of a request for history with each of its own, on its event loop. A request now names at most 64 consecutive gaps, from a random start.
Filling one gap also discarded the indexes of all others, which heartbeats then built again. Neither gain was timed.
Still quadratic in the logs since the last checkpoint: `EditHistory.archiveLogs`, and the listing of the directory for each deleted mirror.
