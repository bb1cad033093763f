# Catch-up on slow and shared links

## Problem

On 150 machines, 45 laptops behind 300 Mbit/s took 15 and 21 s to heal 20,000 edits against 60,000. At 1 or 2 Mbit/s
some transfers never ended: only a whole frame of 256 KB was a sign of life, and a reset lost the transfer. Senders
offered backlogs unasked, so gates and checkpoint advice had to hold them back. That design is in commit `6d6e3ac`.

## Choice

A sender only says what it has, as markers in its stream. The receiver requests the rest from one source, through one protocol
for state, checkpoints and history.

There are no priority queues on a link. They cannot reorder what the kernel or an access point has buffered, and cannot see other
laptops' traffic. Instead the receiver keeps the queue short, with a window that follows the delay, and history has a lower
target delay than state.

## Figures

`HealBenchmark 150 45 20000` (the test kit's test sources) runs the real replicator in virtual time, under 1,000 live edits a second. Its replica is a fake:
a composition has 15 bytes an edit, and takes 5 µs an edit to build and 2 µs plus 10 ms to merge. The Wi-Fi is a queue without loss. A laptop
needs 1.2 MB, so 45 leaves need 1.5 s with headers. Four seeds:

| While away, the laptops are | Identical, ms | With history, s | Received by a laptop, MB | Sent to the desks by all, MB |
| --- | --- | --- | --- | --- |
| each alone | 2188-2213 | 8.5-8.6 | 1.38-1.39 | 3.5-3.7 |
| one crew | 1612-2317 | 8.0-11.8 | 1.15-1.66 | 5.1-10.4 |

While the laptops' backlogs travelled as edits, the first row was 1858 to 1887 ms. The fake favours that: it merges edits for free, and unlike
storage it does not combine the 44 small compositions for a laptop.

A crew's edits are 1.2 MB with their history, so they are still uploaded several times, not once.

| Change | Before | After |
| --- | --- | --- |
| History waits eight times as long as the catch-up took, and starts with a small window | 2241-2261 ms, 1.7 MB | 1871-1876 ms, 1.36 MB |
| A crew's parents start at random times, for history too | 18-37 MB uploaded | 5.5-9.0 MB |

A 5 MB edit crosses 1 Mbit/s with a reset every 8 s in about 45 s of virtual time; its bytes need 40.

Real processes on one loaded machine:

| Scenario | Identical | With history | Received by a laptop |
| --- | --- | --- | --- |
| 3 of 10 peers return on shared Wi-Fi, editors open, two heals | 2.9 and 3.2 s | 8.2 and 9.1 s | 1.2 and 1.3 MB |
| 1 of 6 returns on the LAN, three heals | 0.9 to 1.8 s | 2.8 to 3.9 s | 0.9 to 1.0 MB |
| 1 of 7 returns over 1 Mbit/s for both directions, with resets, one heal | 20.7 s | 194 s | 1.1 MB |

In the last LAN heal, the transfer ended 0.2 s after the link opened, and merging took the rest. On the weak link the bytes need about 11 s.

On 150 separate machines, with 45 laptops behind 300 Mbit/s and editors open. The next section explains each round.

| Commit | Identical, s | Received by a laptop, MB | Slowest of 149 joins, s |
| --- | --- | --- | --- |
| `ca56df1` | 10.8, 9.6 | 3.9 | 25 |
| `5d52661` | not within 120 | | 11.9 |
| `d853cd6` | 6.8, 7.0, 6.1 | 2.3 | 15.1 |
| `a71ef38` | 4.4, 2.6 | 1.4 | 9.6 |

The third round made its backlog at half the rate of the first.

## What failed

- **A window from the recent rate.** Through a first-in-first-out queue a window arrives as one burst, so the rate looked high, and
  round trips grew to 400 ms. The window now follows the time from a credit to its first byte.
- **A lower target delay alone did not keep history out of the way.** Early laptops finished in 0.4 s, and their history, starting with the window of
  the state, took 60% of the link.
- **Repairing after 100 ms whatever the cause.** It was harmless in virtual time, where CPU is free. On 150 machines the backlog was made at
  14,000 edits a second, and the tree ran late. Each desk then made about 25 requests a second and got compositions of a few hundred edits, which
  it later served as they came. A laptop merged about 300 of them, and the heals took 10.8 and 9.6 s. Now a repair needs a silent link, and a lagging desk gets edits.
- **Edits for a lagging desk only if its source stored all of them.** After one composition, sources had a gap, and combined it with live edits into a wider one. Each was relayed whole
  for a small gain. On 150 machines this fed itself: every desk merged about 50 compositions a second, each merge postponed the history that would have ended it, and the heal
  had not ended after 120 s. A lag now never creates a composition, and merges postpone history only once.
- **Asking a new source for exactly the interrupted part's range,** to get the same bytes. That range was no past version of the new source, so its
  composition could depend on edits outside it. A request now always ends at its source's version.
- **A returning laptop's 440 edits as edits,** to spare the desks 45 merges. Every desk computed an event for each of the 20,000, and laptops received them uncomposed: 6.1 to 7.0 s and
  2.3 MB a laptop on 150 machines. A link's first request may be composed again, and 128 edits at once suspend the events.
- **Serving only whole gaps of history.** After the last change, the heals took 4.4 and 2.6 s and 1.4 MB a laptop, but the history 173 s. It stood still for two minutes, probably
  on compositions of several laptops, whose edits no one neighbour stored. A source now also serves the beginning of a gap.
- **Two preferences for a source.** The parent took a download over from other links, and a fast link from a slow one. A laptop whose parent measured
  slow changed its source at every part. Only the second rule remains.
- **Refusing a joiner's second request.** Its memory area waited behind 145 other joiners, so it did not become a source, and 149 joins took 25 s.
  With that fixed they took 12 s, since every joiner kept its first four links, all to the first wave. A waiting joiner now dials a further member every 150 ms.

## Dropped

- Witnesses of a join. A joiner can now send its live state to a survivor, so it need not wait for them.
- Fetching one backlog over all links, which helped under packet loss. Two sources cut their compositions differently, so their parts would overlap.
