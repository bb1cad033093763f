# CPU time of a receiver and of an idle peer

## Problem

A peer that only receives 1,000 edits a second may use 5% of a core, and an idle one 0.5%. They used
8 to 10% and 0.5 to 0.6%. The idle target is now met. The receiver's is not.

## Method

Variants ran side by side in one cluster with the 400,000-node manual, on four cores of a shared virtual
machine (load average 20 to 50 on 32 cores). CPU time is from `/proc/PID/task/*/schedstat`, in intervals
of 10 s. Compare within a table only. `benchmarks/scripts/steady.sh` repeats the main figures and controls.

## Where a receiver's time goes

`ReceiverControl 15 800 4` makes only the socket calls of a receiver: it sleeps for 15 ms, then reads and
writes five loopback links. It takes 1.1 to 1.5% of a core. So system calls alone do not explain the miss.

The event loop of real receivers, with the round interval and the link count changed in a scratch build.
Seconds 25 to 65 of the load, in percent of a core:

| Round, ms | 7 to 9 links | 11 links |
| --- | --- | --- |
| 10 | 11.7 to 12.4 | 12.7 to 13.5 |
| 15 | 9.0 to 9.6 | 10.0 to 10.5 |
| 25 | 6.3 to 7.1 | 7.6 to 7.9 |
| 100 | 3.2 to 3.8 | |

Roughly, an edit costs 23 µs, a round 0.6 ms, and each link 0.05 ms more a round. That fit is about a
point too high at 10 ms. For 15 ms and five links, where whole processes measured 8 to 10%:

| Part | % of a core |
| --- | --- |
| Edits: dropping duplicates, merging, logging | 2.3 |
| Links: about the control's figure | 1.7 |
| Checkpoints, collections and compilation, on other threads | 1.2 |
| The fixed cost of 67 rounds | 4.0 |
| Sum | 9.2 |

The first three rows already exceed 5%. With today's rounds, 5% needs an interval of about 100 ms (whole
process: 3.8 to 5.7%), which is twice the visibility target for a single hop.

The fixed cost has no hot spot. In a `perf` profile of a peer with 10 links, merging had 28% of the
samples, reads 20%, writes 16%, the selector 8% and checkpoints 7%. System calls, spread over those, were 22%, and no
compiled method had 1% of its own. The likely cause is that each round starts with cold caches: a
dependent load within 8 MB took 82 to 168 ns, so 0.6 ms are about 4,000 misses. The machine exposes no
hardware counters to confirm it.

## What was tried

| Change | Event loop, seconds 25 to 55 | Outcome |
| --- | --- | --- |
| None; 5 and 6 links | 7.3 to 9.1 | |
| Transparent huge pages; 6 links | 7.6 to 8.6 | No gain |
| Netty without leak detection, object pools and JFR events; 5 links | 7.6 to 8.3 | No gain |
| The same with the pooled allocator; 4 links | 7.3 to 7.9 | No gain |
| A tenth of the compilation thresholds; 6 links | 7.6 to 9.6 | No gain |
| C2 alone; 4 links | 5.8 to 6.2 | The process took 83, 45, 12, 18 and 9.5% while it compiled. It would settle near 7%. |
| A spinning thread of idle priority on the peer's core, so that the core never halts | 4.8 to 8.5, against 5.3 to 8.0 in alternate intervals of another run | Inconclusive |

Not built: links without Netty's pipeline and selector, which would poll their sockets once a round. By
the profile, that removes at most a quarter, and it would replace Netty's TLS handling by our own.

## An idle peer

The event loop took 0.45 to 0.58% in 13 to 17 wake-ups a second, nearly all for heartbeats: its own,
and each neighbour's at a different moment. Now a heartbeat that arrives in the second half of the interval
makes the receiver send its own at once. All peers then send together, and the event loop wakes 5 to 9 times a
second. No peer can be made to send more than twice as often.

Three clusters of six peers at the same time, three intervals of 8 s, whole process:

| | % of a core, median (range) |
| --- | --- |
| The tag `baseline` | 0.73 (0.50 to 2.10) |
| Independent heartbeats | 0.53 (0.47 to 0.68) |
| **Aligned heartbeats** | 0.33 (0.25 to 0.45) |
| `ReceiverControl 500 70 10`, in another run | 0.08 |

The JVM's periodic threads and the heap monitor are 0.09 of the 0.33. The higher figures in the first
30 s after a load are the last checkpoint and its compilation. These peers had at most 5 links and no multicast discovery.

## Traffic just after the start

A comparison with the baseline on 16 peers showed more traffic in the first `usual` scenario, and the same
in a later one. The cause is the download of the history. A joiner fetches the edits inside its checkpoint,
here the import, a few seconds after the join, and retries about every 3 s until it picks a neighbour that has them.
Bytes received by three joiners of each version, without load:

| | Join, MB | History, MB | Sum, MB |
| --- | --- | --- | --- |
| The tag `baseline` | 10.1 | 10.4 | 20.5 |
| Now | 5.0 | 10.5 | 15.5 |

Six peers sent 28.0 MB in a first `usual` of 10 s, after 5 s of warm-up, and 17.9 MB in the next: one
download apart. So the figure counted how many downloads fell into the measured seconds; the 37 MB
of difference are three or four of the 16. Nothing was changed. A comparison needs a warm-up of about 30 s.

## With an editor open, in format 4

One profile of a receiver among four peers, over 25 s within the first 80 s of the usual load, at a load average of 100 to 200. It used 23% of a core; the target is 6%.

| Part | % of the samples |
| --- | --- |
| Compilation | 33 |
| Merging and logging | 12 |
| Executed forms and events | 10 |
| Sockets, TLS, HTTP and the rest of the event loop | 19 |
| Composing the log, and combining compositions | 10 |
| Collection | 9 |
| Conflict count | 4 |
| Checkpoints | 3 |

No part is large enough to reach the target, even without compilation. Events of one interval now share one HTTP chunk; writing a chunk for each had 2.4% of the samples, and the gain was not measured.
Not built: events only for the sections that an editor shows, which could save a tenth. Larger checkpoints would compose less, but a returning laptop would wait for more edits to be composed on demand.

## Format 5 against 0.4.0

`keel-bench run usual idle --peers 2 --editing-peers 1 --nodes 100000 --rate 150 --seconds 20 --warmup-seconds 20`. The three versions ran at the same time,
each with its driver on two cores, twice. The load average was 70 to 90 on 32 cores, which about triples CPU times, so compare only within the table.

| | Save p50, p99, ms | Receiver, % of a core | In the 20 s after the load |
| --- | --- | --- | --- |
| 0.4.0 | 43, 190; 41, 392 | 31.6, 32.0 | 6.6, 2.7 |
| `a9d68c18`, with typing bursts and the synced mirror | 44, 347; 49, 268 | 32.2, 33.2 | 6.2, 2.9 |
| With the [method profiles](jvm-profiles.md), and that day's changes to the merge and the conflict index | 31, 196; 33, 137 | 20.0, 19.8 | 1.9, 1.8 |

So the fixes of 0.5.0 cost a receiver about 3%, which is within the noise. The target of 6% at 1,000 edits a second is still far. A profile of `a9d68c18` at that rate has the compilers
at 25%, merging and logging at 14%, sockets and TLS at about 15%, and executed forms with events, the conflict count, collections, and checkpoints with composing at 7 to 8% each.

## The compiler's threshold is not why receivers cost more on 1,000 peers

There, a peer's share of a core rose from 16% at `a9d68c18` to 22% at `ac9325e8`, in one run each. Nine receivers in one cluster got the same 1,000 edits a second, with 100,000 nodes
and editors open, on a machine at a load average of 60 to 120. Means of three, in percent of a core:

| `Tier2InvokeNotifyFreqLog` | First 40 s | Seconds 160 to 280 | All 280 s |
| --- | --- | --- | --- |
| 17, the default | 21.3 | 17.6 | 18.4 |
| 14 | 22.6 | 16.9 | 18.5 |
| 11, the JVM's | 27.1 | 16.5 | 18.6 |

So a warm receiver pays about 7% for the [cheaper first heal](jvm-profiles.md), and the default stays. Two clusters at the same time, with 400,000 nodes, three receivers each and no editors:

| | First 40 s | Seconds 80 to 120 | Of those, the event loop; the compilers |
| --- | --- | --- | --- |
| `a9d68c18` | 19.0 | 11.9 | 6.3; 2.0 |
| `7f0ce7ec` | 14.5 | 12.2 | 7.6; 1.3 |

The rise did not repeat with so few peers. One profile of each shows a part that has grown: composing the archived logs had 105 samples at `a9d68c18` and 189 at `7f0ce7ec`,
while the event loops had 553 and 564. That is the [codec](static-composition-codec.md), which saves a quarter of a heal's bytes, and the tiers of kept compositions. It was left as it is.
