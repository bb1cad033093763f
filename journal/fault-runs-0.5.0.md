# Fault runs of 0.5.0

## Questions for separate machines

1,000 peers need about 200 GB and 400 cores, so one machine cannot answer these:

1. Do 1,000 peers in two sites keep every promise through the faults of [Measuring sites](sites-measurement.md#faults-on-1000-peers-both-runs-failed), at 100 edits a second and 300 during faults?
2. At 500 and 1,500 edits a second, does the backlog shrink from the end of the load, and is every acknowledged edit in the final export?
3. After the fix for [small compositions](bugs/small-compositions-overload-1000-peers.md), do repeated heals of 60,000 edits still overload them?
4. Does the fault run of 150 peers on shared Wi-Fi still pass on the changed code, and how long does a heavy shift of the usual mix take there?
5. Do the first two runs pass once a restarted peer accepts a bounded number of links?
6. How long does the heavy shift of 150 peers take on the final code?

## 1,000 peers: no run has passed

The layout of [Measuring sites](sites-measurement.md), with tracing, and `keel-check record --seed 1000 --export-count 8`. From about second 70 to 142 there was 2% loss between the sites;
the two machines of each site with the most crossing bytes were silenced, lost power and were restarted; and the sites were cut off from each other for 40 s. Each commit ran once, on other virtual machines.

| 100 edits a second, and 300 during faults | `79f4cb5a` | `d6efa5cb` | `7a489b31` |
| --- | --- | --- | --- |
| Acknowledged edits | 26,884 | 29,539 | 29,572 |
| P1, on the final export | Passed | Passed | Passed |
| P2, identical exports in 10 s | **Not shown** | **Failed:** 17.7 s | **Failed:** 26.4 s, and 9 exports timed out |
| The last merge on the 49 faster machines; on the slowest | | 6.4 s; 14.8 s | 9.1 s; 23.7 s |

The first run's checker reported 13.7 s, but the real heal came 7.2 s after its schedule, when the load had already stopped. So its 6.5 s do not compare with the others, and it is not known whether the changes for [overload](overload.md) made this case worse.

Both times the slowest machine was one that had been restarted, with 20 cold JVMs on 8 cores. In the last run it lost a quarter of its time to its host, and its peers **accepted 2,515 links in 75 s**, while they dialed 63.
Each link is a TLS handshake on the event loop. The likely cause, which is not tested: healthy peers take a stalling peer for missing, and their dials keep it stalling. The report of busy neighbours did not end that.

| 500 edits a second, and 1,500 during faults | `79f4cb5a` | `8a9ce68f` | `d6efa5cb` |
| --- | --- | --- | --- |
| Distinct versions, some time after the load | 1,000 after 165 s | 985 after 180 s | 146 after 200 s |

None converged, so no export was checked for lost edits. The last run's disks, of 400 MB a peer, were full from 255 s after the load; it had 460 requests that failed P5. [Overload](overload.md) has the causes.

`7a489b31` then ran on larger disks, with kills instead of power losses, and with `--heal-limit-seconds 900`. Its faults were about 50 s late, so the heal came after the load had ended.
**It had not converged 510 s after that heal,** when it was stopped. The versions fell from 1,000 to 180 within 310 s, and then rose to over 400 again.
Two sampled directories had 642 and 767 MB. In the first, 434 MB were live tables and 110 MB kept compositions. Peers still fetched and merged compositions of about 1,000 edits each.
The first guess, that [later pruning](contended-merge-costs.md) lets the records grow, was wrong. [Every peer relayed whole compositions](trimmed-compositions.md) for a few missing edits, and the tables were never merged.

### After the fixes for links and compositions

The same method; one run each, on two sets of machines. The second and third shared a set.

| | `fa72ebeb` | `387ae2fc` | `d60eecbd` with `ce78f810` |
| --- | --- | --- | --- |
| It has | [Fewer accepted links](returning-peers.md) | Also [trimmed compositions](trimmed-compositions.md) | Also a tree that settles |
| Edits a second; during faults | 100; 300 | 500; 1,500, with kills | 100; 300 |
| Acknowledged edits | 30,215 | 131,189 | 29,972 |
| P1, on the final export | Passed | **Not checked** | Passed |
| P2, identical exports in 10 s | **Failed:** 11.6 s | **Failed:** 535 s, and 928 exports timed out | **Failed:** 11.7 s, and one export timed out |
| Other rules | Passed | **P5 failed** 54 times | **P4 failed** for one node |
| Seconds to a peer's last merge: half; 90%; 99%; last | 4.8; 5.5; 8.8; 10.3 | | 5.0; 5.7; 8.8; 9.4 |
| The last machine, and the share of its time that its host took | Restarted; 37% | 21% | 21% |

The checker's time includes its polling of 1,000 peers. In both lighter runs the tail is one or two slow machines, and the second change of the links gained nothing that these runs show.

**The overloaded peers now converge, but the backlog does not shrink at once.** The median of the edits that a peer knew to be pending rose from 6,000 to 14,500 for 80 s after the heal, and was 0 after 200 s.
Under 50 versions were left after 240 s. Most of them were on one machine, whose 20 peers needed until second 516; its own late edits raised the count to 98 once. Four sampled directories had 227 to 240 MB, against 642 and 767 before.
No peer had the whole history 200 s later. An export with whole sides needs it, and one that was tried by hand ended midway, so **no export shows that every edit survived this run.**

**The P4 violation is not diagnosed.** In six exports, one paragraph of a hot chapter lacked its first word, "Apari", which no client edits. A conflict of which no side is known whole shows nothing, a known issue.
The checker excuses that only if a side has `[…]`, but it reads these exports with whole sides. That would explain the report; whether a side had the word is unknown, since the exports and the history were not kept.

## An aged manual

`3f73c9e1`, with four peers on a manual of 10,000,000 edits from `history.sh`, at a load average of about 90 from other work. `keel-check record --seed 4242 --rate 300` ran through two partitions, two kills and a pause.
A first attempt ended at once, since the first export timed out. For the second, each peer first computed a digest, which took 5 minutes.

**It failed.** Nine of 84,253 requests timed out. An export with `scope=all` has 362 MB and took 100 s; after the first heal they were identical at 51 s, and after the second all timed out. So P1 was not checked on a final export.
No order of causes was violated. The run was not repeated on an idle machine.

## 150 peers on shared Wi-Fi

Commit `e9bf65f4`, with the [earlier method](where-the-time-goes-0.5.0.md#method). The fault run **passed**, with 64,923 acknowledged edits and identical exports 6.0 s after the heal. It checked no replay of events.

| Heavy shift, one heal each | Keystrokes | Usual mix |
| --- | --- | --- |
| Slowest peer; target 10 s | **29.5 s** | **40.8 s** |
| Median peer; slowest desk | 4.2 s; 10.0 s | 7.2 s; 12.3 s |
| MB to a laptop | 8.0 | 13.8 |
| Until every peer had the history | 114 s | 298 s |

All exports were identical, with every acknowledged edit. With keystrokes, the median laptop had merged after 12 s. The two slowest had lost 65 and 41% of their busy time to their hosts since they started.
`ac9325e8` had needed 19 to 22 s on other machines; the commits did not alternate, so a regression is not excluded.

## One machine

- `keel-check run --seed 30811 --peers 30 --nodes 100000 --rate 600 --rounds 7` on `f2e1e797` **failed P2:** two of seven heals took 14.9 s, and some exports timed out. No edit of 230,797 was lost or doubled.
  Other work had raised the load average to 200. It also failed P2 beside other work on `3f73c9e1` (12.8 and 13.6 s, at a load average of 90) and on `c477162d` (12.1 and 10.2 s, at 70), with no loss.
  Its one run **on an idle machine passed,** on `c477162d`, with 96,875 acknowledged edits. The heals took 1.6 to 2.5 s, but 7.3 s after interrupted joins and 6.5 s after all peers were killed.
- `keel-simulate --seed 73000000 --seeds 100000` on `4c0fea35`: [four seeds failed](bugs/four-simulator-seeds-fail.md). The slowest convergence took 7.3 s. After their fixes, [100,000 other seeds passed](final-check-0.5.0.md).
