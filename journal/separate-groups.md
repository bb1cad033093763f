# Separate groups: probe what the tree lacks

## The problem

Since [zones](zones.md), a peer dialed a far member only for one of five reasons, such as a lost link, a reset or 180 s without gossip. Each new way to lose a link
needed another reason, and testers found three more in one day. A seeded test in which only one end can dial (`OneWayTopologyTest`) failed 38 of 100 seeds, some for good.

All five reasons guessed at one fact: whether edits already reach that member.

## Options

| How a peer knows that | Result |
| --- | --- |
| Gossip has reported the member's zone lately | Not built. An idle link gossips every 10 minutes, and the promise is 10 s. |
| Shake hands with each known address, and compare roots | Not built. A handshake of 2.4 KB every 5 s is 41 MB a day for each address. |
| The tree carries the connected zones | Not built. Both halves of a split zone keep its id. |
| The tree carries the connected devices and zones, as changes (chosen) | Exact, and silent while nobody comes or goes. |

Subtree sets travel only up and the root's set only down. Otherwise a peer that changes its parent would echo everyone through the far link.
[The manual](../docs/replication.md#separate-groups) has the rule and its intervals.

## Wrong guesses

| Guess | What happened | Now |
| --- | --- | --- |
| Every peer may link as soon as its probe is answered. | A heal of 50 + 50 peers opened 56 far links instead of 13. | In a group of about 20 or more, a peer without a known route out dials again 1.5 s later, if it still must: 16 links. |
| All once-linked addresses can have the same deadline. | An isolated laptop made 1.6 attempts a second, above its limit of 1.3. | Those of near links have 8 s instead of 5. |
| Any probe out of the zone may delay the next. | Probes of the silent neighbour kept the only uplink from trying other addresses (2 of 1,000 seeds). | They do not count, and a peer that just had a far link does not wait. |
| A link that failed in one direction is just missing. | Detection took 7 s, and the absence 2 more (1 of 1,000 seeds). | It is dialed again at once. |

## Results

In virtual time, one seed each:

| | 0.4.0 | Now |
| --- | --- | --- |
| 50 + 50 peers, 800 edits a second: bytes on the link | 71.6 KB/s | 71.6 KB/s |
| Slowest edit after the loss of the gateway; of its parent | 1.41, 1.65 s | 1.37, 1.65 s |
| Heal of 60,000 edits: state; then history; bytes | 2.3 s, 2.9 s, 5.4 MB | 2.9 s, 3.3 s, 5.5 MB |
| Idle ship of 8 or 30 laptops, also while the founder is off | 4.1 to 4.3 MB a day | 8.2 to 8.4 MB a day |

The idle cost is the sign of life on the tree's link, without which the end behind NAT needs 31 s to notice a failure. TCP's acknowledgements are not counted.

## Limits

- While the tree has several zones, a peer backs off from a missing member whose zone is connected. If that member returns after long, cannot reach its own zone and cannot dial,
  it may wait 5 minutes. Without the backoff, each shore computer that is off would cost each ship laptop that knows it about 1 MB a day.
- A copied directory has its original's device id, so a third peer counts both as connected if one is.
