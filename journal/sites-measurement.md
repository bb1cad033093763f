# Measuring sites

The drivers could not show what a slow link between sites costs. Their proxy ends TCP, so congestion control never saw its delay, and it limited each peer instead of a link.
[Benchmarks](../docs/benchmarks.md#sites) defines the figures, and [zones](zones.md) is the product's design.

## The link on one machine

| option | result |
| --- | --- |
| `netem` | The test kernel lacks it; it has only `tbf` and `htb`, which add no delay. |
| The proxy, with a shared rate for each pair of sites | Not built. At 700 ms and 2% loss, one CUBIC connection carries about 150 kbit/s (calculated), which a proxy hides. |
| A namespace for each site, and a router | Not built. It still needs something that delays, and the drivers' addresses and partitions would change. |
| `tc` redirects crossing packets from loopback to a TUN interface, and the driver holds them | Chosen: one thread, and partitions, counters and `--keel` work as before. |

The delay applies from the peers' start, since a peer that once measured a link as near would keep it. The rate and the loss apply after the joins.

On separate machines, copies were first relative to the payload in `/status`. Four peers at 100 edits a second then gave 6.0 copies, because only the
dividend had headers and acknowledgements. Both sides now count IP bytes. There a peer's share is its machine's mean, which includes the acknowledgements
that relays receive, so it gives somewhat fewer copies than the median on one machine.

## The check at 1,000 peers

The benchmark's check had taken up to 216 s. The exports were not the cause: it read the conflict lists of eight peers at a time, and each peer computes its list on the first request.
A mock with 1,000 ports served a real list of 3,776 conflicts (1.1 MB) after an assumed 1.5 s, on a busy machine:

| driver | check |
| --- | --- |
| Eight peers at a time | 211 s |
| All peers compute at once; 128 downloads, each parsed | 28, 41 and 35 s |
| The same, and a list is parsed only if its bytes differ | 3.1, 3.0 and 2.7 s |

On 1,000 real peers it took 8 s on a new manual, 20 to 22 s after 30,000 and 60,000 edits, and 70 s after 500,000, nearly all in the peers. No slot was missed.

The fault checker would have downloaded 80 GB after each heal. Beyond 150 peers it now downloads a rotating sample. The other peers hash their own exports, which must be of
the version that they reported in time. The rehearsal also showed that it reports unknown words in a manual that already has text conflicts, so it now refuses one.

## Release 0.3.0 on one machine

400,000 nodes. Other work kept the 32 cores busy (load average 30 to 180), so the times are upper bounds; the bytes depend less on that. Each command ends with
`--keel OLD/bin/keel --heal-limit-seconds 600 --export-count 2 --peer-java-options=-XX:ActiveProcessorCount=2`.

    bin/keel-bench run idle usual site-split gateway-failure --network two_sites --peers 20 --bulk-rate 3000 --seconds 20
    bin/keel-bench run idle usual site-shift --network ship --peers 18 --rate 20 --bulk-rate 3000 --seconds 60
    bin/keel-bench run usual site-heavy-shift --network five_sites --peers 10 --rate 3000 --bulk-rate 6000 --heals 1 --seconds 20

| figure | 0.3.0 |
| --- | --- |
| 10 + 10 peers heal 60,000 edits | 4.6, 2.2 and 3.4 s; 2.3 and 1.3 copies inbound |
| Their live bytes; idle | 8.0 copies, 465 KB/s; 31 KB/s |
| Their failover | 0.2, 0.7 and 0.9 s |
| Five sites: one peer returns from a heavy shift, at 3,000 edits a second | 39 s, and its history 409 s; one heal |
| Five sites: visibility p99 at 3,000 edits a second | 3.7 s, of which saves took 0.7 s |
| Ship, 10 + 8: its edit is ashore, p99, at 20 edits a second | 3.2 s |
| Ship: a shift's heal | Not within 600 s, after 36 MB on the link |
| Ship: idle | 50 KB/s for 60 s, or 4.3 GB a day |

## Questions for separate machines

Twenty peers on one machine cannot answer these, because the traffic between sites grew with the peer count, and 1,000 peers need about 200 GB and 250 cores.

1. With 500 + 500 peers joined by 50 Mbit/s and 80 ms, do live edits cross at most twice, and do 60,000 edits heal in 4 s?
2. Do the promises hold there with loss, a site that is cut off, and a power loss of the gateways' machines at peak traffic?
3. With 150 peers of two cores each, do 45 laptops on shared Wi-Fi heal a shift in 1.5 s, and a heavy one in 7 and 10 s?
4. Added after the second had failed: at a load that 0.4 cores a peer should merge, do the same faults lose or double an edit?

All runs used `benchmarks/scripts/machines.sh` on virtual AMD EPYC machines, with CUBIC and packets of 1,500 bytes between sites. Their network is a tunnel that uses the peers' cores,
and their speeds differ. The benchmark downloaded 3 exports in a check, and the checker 8; the other peers hashed their own.

### 1,000 peers in two sites

Commit `5911a12f`; 50 machines with 8 cores and 20 peers each; 150 open editors. All 1,000 peers joined in 39 s, and all exports were identical in every check.

| figure | target | measured |
| --- | --- | --- |
| Live bytes between the sites, at 1,000 edits a second | 2 copies | **1.03 copies**, 95 KB/s |
| Idle, in the 30 s after a load | | 18 KB/s |
| Heal of 60,000 edits, and about 4,700 live ones | 4 s | **Missed:** 14.9, 17.7, 11.7 and 19.3 s |
| The same, the median peer; the slowest in the second site | | 5.7 to 6.3 s; 7.9 to 9.9 s |
| The history | | Over 34 s three times, then 53 s |
| Bytes inbound until identical | | 0.9 and 0.6 copies |
| Visibility p50 and p99; save p50 and p99 | p99 250 ms | **Missed:** 128 and 986 ms; 16 and 515 ms |

The link is no longer the limit: it carried 3.3 Mbit/s on average until the peers were identical. The limit is the peers' CPU time. Most of the last peers of each heal were on
one machine that lost about 29% of its time to its host, but the median peer misses the target too. On four machines, the event loops took 41 to 49% of the peers' CPU time,
the compilers 21 to 26%, storage 17 to 20% and the collector 10 to 12%. The gateways changed under load without any fault.

### Faults on 1,000 peers: both runs failed

Both had 2% loss between the sites; a power loss, after a silent partition, of the two machines of each site with the most crossing bytes under load; and a cut between the sites.

| | commit `5911a12f` | commit `cbf6fd97` |
| --- | --- | --- |
| Edits a second; during faults | 500; 1,500 | 100; 300 |
| Acknowledged edits | 146,523 | 25,918 |
| P2, identical exports in 10 s | **Failed.** Six minutes after the load, most sampled peers had 78,000 to 137,000 edits to merge. | **Failed.** No export ended in time. Sampled peers had merged everything after 3 minutes, and after 4 all 1,000 had one version and tree hash. |
| P5, no request takes 10 s | **Failed** 9,242 times, from the 11th second on, before any fault | **Failed** 608 times |
| Pictures | **Failed** 393 times | **Failed** once, with `blob_unavailable` |
| P1, nothing is lost | Not checked on any export. Lagging peers answered `unknown_edit` 1,681 times, which the checker counts as violations. | No violation in 2,080 checks, but no export after the heal was read |
| P3, causal order | No violation in 10,147 checks | No violation in 69,142 checks |
| Resident memory of a peer | 330 to 980 MB in a sample | 190 to 900 MB |

So **no run has shown that 1,000 peers keep every acknowledged edit through these faults.** In the first, other peers carried the traffic between the sites within seconds of the power loss.

The wrong guess was that the checker's load costs what the benchmark's does, 19% of a core at 1,000 edits a second. Its 2,000 sessions begin in the first paragraph of a few chapters,
and erase and mark each other's words. With only eight peers on a busy machine, 500 such edits a second took 30 to 77% of a core on each. The peers here have 40%.
Overload explains a delay, but not that the first cluster never recovered. Thread dumps show three costs that grow faster than the work:

- In the first run, over half of the bulk merges were decoding or evicting nodes, apparently the same large paragraphs again and again. The collector took up to 40% of the CPU time.
- Nearly half of the busy event loops were walking all sites, in each merge round or heartbeat (`StateDownloads.isMergingBacklog`, `Heartbeats.listConfirmableGaps`, `HistoryDownload.listStoredRanges`).
- In the second run, 35 of 36 exports were in `HunkMarks.listMarks`. For each version of a hunk it scans the hunk for each mark, and all sides for each side.
  An export had used about 45 s of CPU time without ending, against 3 to 6 s otherwise. The checker's requests for digests thus added to the overload that they were to measure.

On one machine, `bin/keel-check run --network two_sites --peers 8 --nodes 10000 --rate 100 --rounds 6` passed, with heals of 1.2 to 2.1 s. With 400,000 nodes, 500 edits a second and
a load average of 100, a kill of the gateways healed in 12.1 s, which fails P2. So did six peers confined to two cores, once, after all were killed.

### 150 peers on shared Wi-Fi

Commit `46d93ed6`. The 45 laptops have a machine of 2 cores each, and the other 105 peers share 35 machines of 6 cores. The laptops together have 300 Mbit/s each way to the rest,
150 Mbit/s among themselves, and 10 ms round trips. The runs followed each other on one manual, and none alternated with an earlier release.

| figure | target | measured |
| --- | --- | --- |
| Usual load: save p50 and p99; visibility p99 | p99 5 ms; 150 ms | **Missed:** 24 and 180 ms; 189 ms. All include a round trip to the driver, of at least 2 ms. |
| 20,000 against 60,000 edits, 8 heals | 1.5 s | **Missed:** 5.9, 5.6, 6.3, 5.6, 5.1, 5.2, 4.7 and 7.1 s. Release 0.2.0 took 2.8 s, on other machines. |
| The same: the median peer; the slowest wired peer | | 1.5 to 2.4 s; 3.1 to 4.2 s |
| The same: bytes to a laptop; the history | | 1.5 to 2.1 MB; 40 s after the last heal |

The heals came every 20 s, so each but the first began while the history of the previous one was incomplete. The first was no faster. Until the peers were identical, the laptops'
link carried 127 Mbit/s on average, and the peers used 65% of a core. Neither limit was reached on average, and the cause of the slowest peers' delay was not found.

| heavy shift of keystrokes; target 7 s, and 21.6 s for 0.2.0 | after the runs above | on a new manual |
| --- | --- | --- |
| Heal to identical | **Missed:** over 35 s, when the next partition began | **Missed:** 45.0 s |
| The median peer; the slowest wired peer | 8.1 s; 20.6 s | 4.9 s; 22.0 s |
| Mean bytes to a laptop until it was identical | 14.8 MB | 11.4 MB |
| The history | Not measured | 138 s |
| Save p99 in the heal; peak resident memory, median and worst | 267 ms; 627 and 826 MB | 465 ms; 498 and 681 MB |

Each is one heal, and all exports were identical afterwards. The schedule had left 35 s for a heal, on the wrong guess that it would be no slower than in 0.2.0. The usual mix was not run.
On the new manual the laptops received 1,093 MB before the last was identical, at 192 Mbit/s, and about half of that came after a laptop was identical itself.
So the history downloads of the first laptops probably delay the state of the last; that was not tested. It does not explain the slowest wired peer.
