# Noticing a heal

## Problem

Nobody tells a peer that a partition has ended, TCP may back off for minutes, and probing must stay
cheap when members are absent for weeks.

## Choice

The probe rate follows the peer's own state: fast when it is isolated, slow when many peers share
the job. A silent link is replaced only by a connection that is shown to work.

Heal-to-identical time on the simulated network (150 peers, 25 s of silent loss, 10 heals each).
Time is virtual and CPU is free, so this is the cost of noticing and of round trips alone:

| Separated peers | Median ms | Worst ms |
| --- | --- | --- |
| 1 | 53 | 130 |
| 8 | 28 | 95 |
| 75 | 50 | 230 |

## Visibility within a side

A partition also cuts a side's own overlay into pieces. `OverlayBenchmark 3` splits 150 simulated peers
into thirds, and measures the next 5 s of edits within each side. Five seeds:

| A peer with several silent links | p99, ms | Worst, ms | Handshakes |
| --- | --- | --- | --- |
| counts two of them as neighbours (before) | 1749-14329 | 2687-15202 | 72-144 |
| counts none | 1138-1190 | 1229-2163 | 213-238 |
| **counts none, and dials twice as many as it lacks** | 1131-1161 | 1219-1558 | 240-272 |
| counts none, and dials three times as many | 1131-1157 | 1214-1558 | 266-297 |

Before, a few peers with two links each among themselves and two silent ones saw no reason to dial,
and stayed an island until the silent links closed after 15 s. What remains is the 1.2 s until a link
counts as silent. A shorter timeout would start handshakes whenever a neighbour is merely busy, as in a
heal, so the 50 ms target is missed for that long after a partition. Peers that die leave enough
other paths; see `replication-dissemination.md`.

## What failed

- **Gossip to one random neighbour.** Eleven peers that joined at once stayed a star around their
  inviter for over 20 s, and one that restarted after the inviter died found nobody. Now a neighbour
  with too few links is sent the members whenever their number changes.
- **Replacing a silent link as soon as a probe completes.** A paused peer finishes the pending
  handshake before it sends a heartbeat, so a 4 s pause replaced all its links. A 50 ms wait
  before the replacement keeps them all.
- **Counting pending probes as future neighbours.** After a third of the peers lost power, about
  four in ten survivors stayed at three links, and the mean probe rate was 2.2 a second. Only
  attempts that are likely to succeed count now.

## Refusals and the order of probes

The figures above are those of commit `6d6e3ac`, which has `OverlayBenchmark`. It had two faults.

- **A full peer refused links,** so the 13th firewalled laptop of a workstation never joined. No rule at the door can know
  whether the caller has another route. Now every link is accepted, and a spare one is closed later, only if it is outside the
  tree. The first version spared links only to neighbours with more than 4, and the inviter of 150 peers kept 116. It now also closes those to
  neighbours with exactly 4, which stay away for a minute.
- **Probes chose at random,** which took up to 51 s with 148 of 150 members off. Now a sweep starts at 100 probes a second after a wake or an address change,
  and `ReachabilityTest` finds the survivor within 5 s. With one group for given addresses and former neighbours, a given one took
  1.1 s; with its own turn it takes under 0.5 s. An isolated peer backs off from 8 probes a second to 1, or from 17 to 10 with unsent edits.
- **Redialing every link that was reset** made a laptop on a 1 Mbit/s link collect links to nearly all 11 other peers. Their handshakes and
  heartbeats cut its upload from 900 to 740 KB in 8 s. Only a link with a transfer in progress is redialed now.
