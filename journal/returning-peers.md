# Returning peers: the links that a restarted peer must accept

## The problem

In a [fault run of 1,000 peers](fault-runs-0.5.0.md), the 20 peers of one restarted machine accepted 2,515 links in 75 s. The guess was that healthy peers took them for missing. That was half of it.

- The links came from 2,471 different pairs of peers, 99% of them in the machine's own site. So each peer dialed once, and the count followed the size of the site.
- A third of them came after the heal, when those peers had had a parent for 15 s. A peer whose probe had failed during the outage went on probing until it had a link, missing or not.
- Their event loops stalled for 785 s in all. About 150 s were the start, mostly the `fsync` of inherited files. The sampled stacks of the rest are mostly in the work of a link: TLS, versions, markers, heartbeats and gossip.
- The catch-up was not repeated: a peer made about three requests. But one download of 770 KB took 16 to 21 s, probably since each grant of credit waited for an event loop.

## Options

| Option | Verdict |
| --- | --- |
| A peer whose handshake is pending reports the member as reachable | Not built. A forwarder in a partition accepts connections too, and would hide a member from the one peer that can dial it. |
| A busy peer closes new connections before their handshake | Not built. It cannot tell the one dialer that has no other route. |
| **A large group shares the probes of each member** | About two a second. Given and once-linked addresses keep their timers, since any peer may be the only one that can dial. |
| **A member's return clears the failed probes** | No link follows from an old failure. |
| **A full peer refuses a dialer of its own tree after the hello** | That still costs a handshake, but no version exchange, markers or heartbeats. |

Hellos that four restarted peers received, with stalls of 8, 5, 3 and 1 s (`ReturningPeerTest`, two seeds; the three changes were not measured one by one):

| Peers | 60 | 240 | 960 |
| --- | --- | --- | --- |
| Before | 347, 354 | 1,288, 1,559 | |
| After | 187, 240 | 215, 260 | 158 |

`HealBenchmark 150 45 20000`, four seeds, took 2.08 to 2.13 s before and 2.10 to 2.11 s after; as a crew, 1.37 to 1.63 s and 1.41 to 1.55 s.

## The second storm

On 1,000 real peers, `c7dc6a39` failed P2 with 11.6 s. The two restarted machines of the root's site accepted 225 and 254 links, but those of the other 1,086 and 2,240.

| Seconds after the heal | Half of the peers | 90% | 99% | Last |
| --- | --- | --- | --- | --- |
| The first composition has arrived | 2.8 | 2.9 | 3.6 | 5.0 |
| It is merged | 3.4 | 3.8 | 5.8 | 7.9 |
| The last one is merged | 4.8 | 5.5 | 8.8 | 10.3 |

The first far link opened at once, and 1,133 more followed within 6 s. Their handshakes and versions probably delayed the first composition. The last 18 peers were on a restarted machine that lost 37% of its time to its host.

While the sites were apart, routes to the unreachable root lasted 20 s. The second site changed parents 5,942 times, so its peers took each other for missing, and dialed 12,747 links.
The slow machine refused few of them, since it measured them as far, or they named another root. It had caught up only just before the heal. Four changes followed:

- [Lost and abandoned roots die out](bugs/abandoned-roots-replace-each-other.md).
- While the set of reachable devices is rebuilt, near members are probed only at their deadlines.
- An overloaded peer refuses at any distance.
- [Fewer far links open at a heal](bugs/heal-opens-a-far-link-for-each-peer.md): 39 instead of 155 in two seeds with 100 + 100 peers.

With 24 stalling peers in a site of 100, and before the change of the roots' claims, their links fell from 446 to 1,245 to 310 to 633 (four seeds).

## What remains

- In a group that has run for days, nearly every address is once-linked. A stalled peer then still gets a handshake from most of its zone, though it refuses the links.
- After the loss of its root, a site of 120 still tries about 16 parents for each peer within a second.
