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
