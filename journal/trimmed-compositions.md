# Trimmed compositions

## Problem

After an [overload](fault-runs-0.5.0.md) of 1,000 peers, the distinct versions fell and then rose again. The traces of 40 peers on two machines, as means for one peer:

| Seconds from the start; the heal was at about 290 | 200 to 300 | 300 to 450 | 450 to 600 | 600 to 810 |
| --- | --- | --- | --- | --- |
| MB of state downloaded, in parts of over 50 KB | 18 | 50 | 21 | 38 |
| Of that, parts that another of the machine's 20 peers got with the same size | 19 to 26% | 14 to 22% | 80% | 95% |

Each of the 40 merged compositions of 549,000 to 656,000 edits, while an earlier run of that load had made about 130,000. Long after the load, a peer with no backlog would download 17,000 to 56,000 edits at once.
So the late work was **the same bytes on every peer.** A peer that lags gets its neighbours' own edits mixed into compositions of everybody's. Whoever later lacks one of those edits must take the whole composition.
It then stored and served that whole, and so did the other 999. The traces do not have the number of edits that were lacking; they now do.

**Wrong guess:** that later pruning had let the records grow. The 435 and 545 MB of live tables were 18 and 17 [unmerged versions](bugs/history-checkpoints-never-merge-tables.md) of the same records, of 18 to 48 MB each. Pruning is unchanged.

## Options

| Option | Verdict |
| --- | --- |
| The source replaces held insertions by their ids | Not built. It needs no dependency, but every peer would still decode a list and a record for each held node. |
| Refuse such a composition, and wait for its edits | Not built. History waits for the end of the backlog, and may be lost. |
| The receiver encodes the steps that had an effect, in stored order | **Wrong without more.** If *x* and *y* both remove an entry, one peer can trim that removal from *x*, and another from *y*. Whoever gets both results keeps the entry for good. |
| **The same, and the result names the receiver's version as its dependencies** | Chosen. A peer that lacks one of them refuses it, as any composition with a missing predecessor. |

A receiver with at least that version gets the exact state: whatever it still has of the older entries, the trimming peer had too, and so has named.
Stored order already delivers the dependencies first. The exception is a withheld word, so nothing is trimmed unless the fork's whole version is published.
A release is not rebuilt from a trimmed composition whose dependencies it lacks; it waits for the history.

A bundle is trimmed if its receiver holds at least half of its ids, and it has at most 2 MB. A composition that a peer would drop is also no longer forwarded to it.

## Measured

In one process, 20 authors made 8,000 edits of 2,000 paragraphs, a third of them in ten. Eight compositions each had 1,000 of those and two late ones, and passed through three peers that lacked only the late ones.
CPU time of the merge, in three alternating runs after a warm-up, on a shared machine:

| Peer | Bytes before | After | ms before | After |
| --- | --- | --- | --- | --- |
| The first | 152,313 | 152,313 | 96, 78, 65 | 64, 76, 73 |
| The second | 152,336 | **2,599** | 69, 55, 58 | 3, 3, 4 |
| The third | 152,336 | **2,599** | 63, 63, 61 | 4, 5, 4 |
| One that holds none of the edits, as in an ordinary heal | 152,313 | 152,313 | 63, 66, 74 | 65, 75, 68 |

**A model that showed nothing.** 12 and 40 replicas edited the same 20 paragraphs, and downloaded two parts at a time from random others. They merged each id 1.5 and 1.7 times without trimming, and 1.5 and 1.9 times with it, in the same bytes.
Its slow peers served their own edits unmixed. 64 real peers on 12 cores, at up to 900 edits a second, did not show the problem either: with or without trimming, their downloads had ended about 30 s after the heal.
Both runs failed P2, since exports timed out at a load average of up to 300. With trimming, 17% of the received bytes were in mostly held compositions, and 0.5% of the kept ones.

**Checks.** `HealBenchmark 40 12 4000` gives the same times and bytes with and without the rule for forwarding, for four seeds with laptops apart. 300 seeds of the simulator trimmed only 33 bundles.
So 1,000 more ran on a build that trims every bundle; they trimmed 3,557, and passed.

## What stands in the way

- The first receiver still merges the whole composition (`FragmentedHistoryTest`).
- The dependencies take 11 bytes for each site, so a bundle is trimmed only if it has four times that. With over 6,000 sites, as after some weeks of daily restarts of 150 peers, those of the usual 256 KB no longer are.
  Naming only the recent sites is not exact: an old edit of the receiver can have removed what a returning laptop removes too.
- Each node of the bundle stays listed, since a later receiver may hold an insertion that has cancelled.
- The edit count of the result is an estimate.
