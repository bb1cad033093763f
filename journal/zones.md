# Zones: each byte crosses a slow link once

## The problem

With 500 + 500 peers joined by 50 Mbit/s and 80 ms, 800 edits a second used 4.8 MB/s of that link, about 150 copies of one peer's stream, and a heal of 60,000 edits took 35 s.
In simulation 1,540 links and 330 tree edges crossed. Only 43% of the live bytes were edits, and 6% of a heal's were state; the rest were markers,
version exchanges, heartbeats and handshakes on links outside the tree. So a better tree alone would have left most bytes, and the overlay itself had to change.
[The manual](../docs/replication.md#sites) describes the result.

## Decisions

**Standbys carry markers.** The prototype's standbys carried only heartbeats, and were to compare id counts to notice a gateway that withholds edits.
That fails when both sides edit at equal rates: each sum grows, and neither is behind. A marker every 500 ms is exact, reuses the existing repair,
and saves the version exchange at a takeover. It costs 9% of the edits' bytes (200 peers, 800 edits a second).

**A peer that is alone in its zone behaves as before,** with four links and the usual repairs. The prototype made every far link outside the tree a standby, and cancelled
its downloads. A laptop at 1 Mbit/s, whose queue makes every new link look far, then lost its resumed transfer at each change of parent. That broke three existing tests.
A link is now a standby only if a third peer is the gateway.

**The root's sequence over an idle link.** With a heartbeat every 30 s, the root's claim would expire in the far zone. A route carries the delay that its far links
may add, and the gateway's own sequence keeps the 1.5 s timeout inside the zone.

**Narrow links.** A lasting queue was rejected as the sign: it vanishes once the zones have formed, and a busy processor causes one too. A packet train of 4.2 KB
measures the rate instead. It is one write, since a sender that is preempted between two would look narrow, and a majority of trains decides.
A peer that has met a narrow link presumes each new one narrow until it is measured; otherwise every new link would join the zones for a moment.

## Wrong guesses

| Guess | What happened | Now |
| --- | --- | --- |
| A gateway that transfers is healthy. | A parent with a full disk downloaded the same edits for ever, so the standbys waited for ever. | That parent says so in its route, and the gateway resigns. |
| A change of path may wake an idle link. | The shore's random links change paths all the time. With them and with the shore closing standby links as spare, an idle ship cost 586 B/s. | Only a change of root wakes it, and far links are kept. |
| Unreachable members are cheap to probe. | Laptops behind NAT are never measured, and their probes cost 13 KB a minute. | A zone that is connected is not probed: 2.8 KB a minute in all. |
| A member of one's own zone is near, whatever its connect took. | A laptop with one lucky round trip dialed all 29 members every 5 s. | The measurement counts for 30 s. |
| A route with fewer far hops should be taken at once. | The new parent requested the history that the old one was still spreading: 1.8 copies. | It waits 10 s after a transfer. |
| Three far links are redundant. | In a small site all three ended at one peer. When its disk filled, the sites stayed apart until space was freed; an independent check on real peers found it. | A standby looks for a far end other than the gateway's parent, and a link to a peer that cannot merge does not count. |

## A reset between zones

Simulator seed 420007562, one of 10,000, ended as two trees. Two peers with blocked inbound ports had the root, and their only other neighbour was killed and restarted.
It probed them in vain. They connected to it, measured 56 and 69 ms, and closed the connection before its handshake, since nothing made that far member sought:
a reset does not mark a member as lost, their root had not changed, and a zone counts as missing only after 180 s.
The split was not permanent. It ended 30.7 s after the last fault, when the measurement expired; by the code, a member of another zone would have waited up to 180 s.

Now, from 2 s after a reset, each end of the link seeks the other until they connect, or until the other's zone has a sighting 4 s after the reset. The margin is for gossip, which makes a sighting later by its transit time.
Only those ends probe, and only after a reset, so an idle link costs no more. A shorter timeout for zones was not tried: an idle link gossips only every 10 minutes.

The first fix only admitted the handshake. That passed the seed, but failed 8 of 12 seeds of a direct test (six firewalled peers, one far peer that restarts):
peers that had accepted the link had never measured the member, and with four near links they did not dial it at all. With the member among the probes, 12 of 12 pass; before either change, none did.
Seeking at once was wrong too: a laptop at 1 Mbit/s whose links are reset every 8 s then missed the timeout of its upload in 6 of 20 seeds, against 0 before.
Presumably the other ends' dials crossed its own. With the 2 s, in which it reconnects by itself, it is 0 of 20 again.

Not covered, by reading the code and not by a test: if the near end of that link restarts too, it forgets the reset, and the root's zone may again wait for the 180 s.

## What limits one TCP connection

With loss rate *p*, a loss-based sender reaches about 1.22 × MSS / (RTT × √*p*). On the ship (700 ms, 2%) that is 18 KB/s of the 125 KB/s downlink,
and at 200 ms with 0.1% it is 280 KB/s of 6.2 MB/s. Each loss also holds back all later bytes for a round trip or more, which a window that is sized by delay mistakes for a queue.

So a long transfer uses 8 further connections. QUIC was not built or measured: one QUIC connection has one congestion window too, so its streams would
remove only the blocking, and it needs native libraries and a second port. BBR would help, but Java cannot select it, and Windows laptops would lack it.

Real peers, 4 + 4, on the ship's link; 10,000 edits on board and 30,000 ashore, which are 115 and 360 KB of state. One run each, with 10,000 or 20,000 nodes, on a loaded machine.

| Variant | State | With history | Edits to the ship during the history, p50 |
| --- | --- | --- | --- |
| One connection (`-Dkeel.replication.subflows=0`) | 30.0 s | 223 s | |
| Subflows after 48 KB; window sized by the heartbeats' delay | 21.1, 20.9 s | 57, 60 s | 5.9 s |
| Subflows with the request | 20.5 s | 67 s | |
| Window of 5 round trips by the credit's delay; TCP controls the queue | 14.2 s | 44 s | 4.4 s |
| Window by the delivered rate; the stream tolerates 6 round trips (chosen) | 15.0 s | 50 s | 0.4 s |

- Opening the subflows earlier gained nothing by itself. The heartbeats shared the full uplink, so the window of the downlink never grew.
- The credit's delay lags by a round trip, so that window overshot fourfold, and a reset sent megabytes again. The delivered rate does not.
- The stream's limits of 400 ms and 2 s were below one congested round trip. Live edits then went as downloads, behind the history.

The remaining limit is the uplink. It carried 330 KB in those 15 s, which need 10.3 s, but only 115 KB were state. The rest were handshakes, acknowledgements of the other direction,
retransmissions and live edits. Subflows open about 4 s after the link. So the target, 1.5 times the time of the state's own bytes, is missed.

## Results

Real peers on one loaded machine, one run each, except where noted:

| | Result |
| --- | --- |
| Two sites, 5 + 5, 200 edits a second | 1.5 copies live (0.3.0, 10 + 10: 8.0); 18,000 edits heal in 1.2 s, 1.02 copies each way with history; failover 1.4 s |
| Five sites, 12 peers | 1.3 copies live; 80,000 edits heal in 4.0 s, history in 9.9 s; failover 1.5 s. At 2,000 edits a second on that machine, visibility p99 was 10 s. |
| Ship, 20 edits a second | 1.3 copies; its edit is ashore in 1.8 s (p99), and in up to 9 s during a heal |
| Idle ship, 6 + 6, three periods of 70 s | 1.17 KB/s right after the joins; 0.10 KB/s, or 9 MB a day; then 1.85 KB/s. The cause of the last was not found, so the target of 20 MB a day is not shown with loss. |
| 500 + 500 on separate machines | 1.03 copies live. The heal of 60,000 edits took 12 to 19 s, 6 s for the median peer, with the link at 7% of its rate; see [the measurement](sites-measurement.md). |

In virtual time (`SitesBenchmark`, `SitesTest`, `HealBenchmark`):

| | Result |
| --- | --- |
| Idle ship of 8 behind NAT | 2.8 KB a minute, or 4 MB a day, without TCP's acknowledgements |
| Slowest edit after the loss of a gateway; of its parent | 1.3 and 1.4 to 2.1 s at 80 ms; 2.2 and 4.4 s at 700 ms |
| 45 laptops return to shared Wi-Fi, 4 seeds | 2.20 to 2.30 s; before, 2.14 to 2.24 s |
| 18 laptops return as a crew, 4 seeds | 1.38 to 1.47 s; before, 1.45 to 1.61 s |

Narrow links were tested only in simulation. A link's rate is measured once, so one that narrows later is noticed only on its next connection.
Under overload, standbys take over from gateways that are merely late; that happened in the run with 1,000 peers, and each standby does it at most every 30 s.
