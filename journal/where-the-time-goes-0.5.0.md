# Where the time goes in 0.5.0

## Questions for separate machines

One machine cannot run 150 peers with two cores each, and its kernel cannot delay packets.

1. What did the fixes of 0.5.0 cost the heals of 150 peers on shared Wi-Fi, and why does a slow laptop get more to do?
2. After the changes for speed: which of the targets are met, and where does the time go then?
3. Do 1,000 peers in two sites heal 60,000 edits in 10 s?
4. Does the fault run on 150 peers pass, with P1 checked on a final export?

## Method

The layouts and networks of [Measuring sites](sites-measurement.md), with tracing; on 150 peers also a sampler. Each commit ran on other virtual machines, so the columns did not alternate.
Their speeds differ by a factor of 2, and their tunnels use their cores. Each heavy shift, and each series of three shifts, had a new manual.
`a9d68c18` has the fixes of 0.5.0, and `ac9325e8` the work on speed too. The limits are those of [0.4.0](where-the-time-goes-0.4.0.md).

| 150 peers on shared Wi-Fi | Limit | Target | 0.4.0 | `a9d68c18` | `ac9325e8` |
| --- | --- | --- | --- | --- | --- |
| **Heavy shift of keystrokes,** slowest peer | 5.0 s | 10 s | 44.7 s | 34.4 s | **21.1, 19.1, 22.0 s** |
| MB to a laptop | 4.2 | 6 | 11.4 | 11.4 | 8.1, 8.0, 7.9 |
| A laptop's CPU s, up to the 90% | about 1 | 5 | 16.3 | 18.7 | 13.4, 13.4, 12.9 |
| **Shift,** slowest peer | 1.0 s | 2 s | 4.9, 5.4, 5.6 s | 6.8, 4.3, 3.2 s | **5.8, 5.2, 4.7; 5.1, 8.2, 4.8 s** |
| Its median peer | | | 1.8 s | 1.2 s | 1.2; 1.1 s |
| Its save p99 | | 50 ms | 526 ms | 260 ms | 298; 237 ms |

**Every target is missed, and the slowest peer of the shift has not improved.** A commit in between, `beaa547e`, healed the shift in 4.6, 3.8 and 3.0 s on a third set of machines.
All exports were identical, with every acknowledged edit. The exception is the first series of `ac9325e8`: the script replaced its peers before the check had ended, so it was repeated.

## Where the heavy shift's time goes

Seconds from the heal, for the three heals of `ac9325e8`.

| Phase | Half | 90% | Last |
| --- | --- | --- | --- |
| A laptop has a link | 0.1 | 0.1 to 0.2 | 0.2 |
| It begins to merge its last composition | 11.7, 11.4, 11.3 | 17.5, 18.0, 14.9 | 21.4, 19.3, 22.3 |
| It has merged everything | 11.9, 11.5, 11.4 | 17.8, 18.2, 15.1 | 21.7, 19.8, 22.7 |
| The same at `a9d68c18` | 16.6 | 23.3 | 35.7 |
| A desk has merged everything | 3.9, 3.8, 4.5 | 5.9, 5.2, 6.2 | 21.1, 12.3, 11.6 |
| Every peer has the history | | | 103, 110, 104 |

| Mean of the first heal, until done or up to the 90% | Laptop | Desk |
| --- | --- | --- |
| Elapsed | 12.1 s | 4.2 s |
| CPU s of merge workers, compiler, event loop and collector | 7.9, 2.6, 1.7, 1.1 | 2.5, 0.4, 0.7, 0.4 |
| Threads that waited for a core | 13.9 s | 2.4 s |
| Samples in which the log's thread waited for the disk | 2% | 8% |
| Receiving | The laptops' link was full until about second 9. | |
| Compositions merged, median | 38 | 50 |

| Single requests in a heal | Shift, second series | Heavy shifts |
| --- | --- | --- |
| Save: typical; slowest 1%; slowest | 12 ms; 237 ms; 1.0 s | 10 to 12 ms; 191 to 303 ms; 1.8 s |
| Slowest conflict refresh, which may now give the previous count | 1.3 s | 1.8 s |

**The last ones were busy.** Each of the last five peers of a heavy shift spent at least 13 s in merges. Some lost 29 to 60% of their time to their host. The others lost under 13%,
and needed up to 25 CPU s for the same edits, probably on slower processors. In the second series of shifts one laptop was last three times, and lost half of its time in each.

**What stands in the way** is a laptop's CPU time. A laptop with one effective core must do all of it in 10 s, and needs 13 to 25. The merge [rewrites 763,000 records](merge-cpu.md),
which are coded as differences and so cannot be merged as bytes. Parts that divide a backlog by node would save a third of those, and a flat record format more. Neither was built.
The bytes alone now need 9.6 s, so they must fall too: [6.3 MB](static-composition-codec.md) is the best coding so far, without live edits and markers.

## The final code on 150 peers

`bce30093`, with the same method, on yet other machines. All exports were identical, with every acknowledged edit.

| | Limit | Slowest peer | Median peer | Slowest desk | MB to a laptop | Save: typical; slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| Heavy shift of keystrokes, one heal | 5.0 s | **24.1 s** | 3.3 s | 5.5 s | 7.7 | 8 ms; 110 ms |
| Shift, three heals | 1.0 s | **5.5, 4.0, 5.2 s** | 0.8, 0.9, 1.1 s | 1.3 to 1.6 s | 1.1 to 1.4 | 8 ms; 98 ms |

In the heavy shift, half of the laptops had merged everything after 10.3 s, 90% after 13.2 s, and all but one after 15.2 s. The last needed 24.6 s by its trace, and had lost 31% of its busy time to its host.
Until then a peer used 74% of a core on average. The shares of threads, disk and waiting were not sampled again.

## 1,000 peers: one of two runs failed

50 machines of 8 cores, with `site-split --schedule START,26,80,3 --bulk-rate 3000`. The first run, below, failed. To see whether the work on speed had caused that,
both commits then ran once on a second set of machines, one after the other. Their exports were identical, with every acknowledged edit.

| Second set of machines | `a9d68c18` | `ac9325e8` |
| --- | --- | --- |
| Heal of 60,000 edits; target 10 s | 11.4, 8.6, 9.4 s | **9.0, 7.9, 6.1 s** |
| Its median peer | 6.6, 5.1, 5.7 s | 4.0, 3.5, 3.5 s |
| A peer's share of a core under the live load: in the partition; while it fetches history | 16%; 21% | 22%; 28% |

So the heal is faster, but a peer has less slack within its 40% of a core, which may make the failure likelier. It did not repeat there, and is not fixed.

In the first run of `ac9325e8`, the machines lost 1 to 32% of their time to their hosts, and were idle for 10 to 29%.
The first two heals took **16.0 and 30.8 s**, and their median peers 4.1 and 8.5 s. The driver missed the third. **Two minutes after the load the peers still had hundreds of versions,** so no export was checked.
Release 0.4.0 had completed four heals of this scenario in 12 to 19 s, on other machines and without tracing.

The traces show a feedback loop. It began about 35 s after the second heal, under the live load and the download of that heal's history:

| Second site, 160 peers sampled | The second heal | 35 to 45 s later | 75 to 85 s later, around the third heal |
| --- | --- | --- | --- |
| Compositions merged in 10 s | 522 | 2,003 | 41,849 |
| Their median edits | 4,340 | 87 | 11 |

Peers there changed their parent several times a second, and their event loops stalled in the creation of files. Each composition costs a log, a mirror and a kept file, however small it is.
The likely cause, which is not tested: a peer lacks the edits of a composition that it has merged, so it passes each one on by itself, and a receiver that is behind gets no live edits.
To try: combine all adjacent compositions of a range before sending them, log one batch as one composition, and keep a parent under overload.

## Faults on 150 peers

`keel-check record --seed 5150 --export-count 12`, at 1,000 edits a second. The laptops were cut off from the desks for 43 s, and they and the founder's machine lost power meanwhile.
The checker's clock started about 3 s after the real heal.

- **`a9d68c18` failed.** The exports were identical after 3.9 s, but one of 59,406 acknowledged tokens [was in no readable side](bugs/whole-sides-lack-a-word.md).
- **`ac9325e8` passed,** with 59,650 acknowledged edits and P1 checked on the final export. The exports were identical after 2.2 s. No replay of events was checked in either run.

## Old against new on one machine

A quiet machine with 32 AMD EPYC cores, and three alternating runs a side, with the new driver. Parallel groups of three peers had two pinned cores a peer, and shared the disk.
All exports were identical. The pairs are `0b2c8e7` with `5552635a`, and 0.4.0 with `22214271`. `keel-bench run` had these arguments:

    laptop --heals 3 --bulk-rate 10000 --warmup-seconds 4 --hold-seconds 2
    source-crash --mix keystrokes --heals 2 --bulk-rate 10000 --warmup-seconds 4 --hold-seconds 2
    usual --editing-peers 2 --warmup-seconds 35 --seconds 15
    heavy-shift [--mix keystrokes] --heals 1 --bulk-rate 12000 --warmup-seconds 2 --hold-seconds 5
    usual --peers 12 --mix hot_paragraphs --rate 500 --warmup-seconds 10 --seconds 15    # on 16 cores

| Figure | Baseline | New | 0.4.0 | New |
| --- | --- | --- | --- | --- |
| Heavy shift of keystrokes, s | | | 6.0, 4.2, 4.5 | 3.7, 4.0, 4.7 |
| Its MB; peak resident MB | | | 7.8; 722, 640, 514 | 5.5; 612, 593, 620 |
| Heavy shift of the usual mix, s | | | 7.5, 6.9, 5.6 | 5.9, 5.5, 6.1 |
| Its MB; peak resident MB | | | 12.5; 803, 861, 916 | 9.1; 544, 546, 583 |
| One laptop: median and worst of nine, s | 0.64, 0.84 | 0.84, 1.23 | 0.90, 1.37 | 0.82, 1.22 |
| Its save p99, ms | 47, 74, 63 | 66, 36, 51 | 107, 83, 59 | 75, 57, 92 |
| Its peak resident MB | 397, 465, 389 | 418, 421, 389 | 384, 357, 355 | 395, 427, 408 |
| A source killed, with its restart: median and worst of six, s | 2.2, 2.5 | 2.7, 3.3 | 3.6, 4.1 | 3.2, 3.9 |
| Save p99, ms | 6.7, 6.4, 8.8 | 17, 45, 22 | 21, 18, 23 | 45, 27, 20 |
| Visibility p99, ms | 19, 19, 27 | 42, 63, 55 | 41, 40, 63 | 66, 63, 52 |
| A receiver's CPU, % | 17, 20, 24 | 22, 26, 26 | 23, 21, 19 | 28, 24, 26 |
| Resident MB | 212, 218, 235 | 249, 218, 196 | 203, 198, 186 | 220, 208, 196 |
| Hot paragraphs: slowest save, ms | | | 913, 519, 728 | 282, 186, 148 |
| Their visibility p99, ms | | | 2,261, 1,444, 1,976 | 273, 102, 149 |

Against 0.4.0, **the ranges of all heal times overlap.** The bytes and hot paragraphs are better in every run; a receiver's CPU time and the peak memory of the lighter scenarios are worse in every run.
Each new heavy shift took 8 to 37 s longer with its backlog and checks, which was not profiled. The [compiler's higher threshold](jvm-profiles.md) is the suspect for that and for the receiver.

The baseline's heavy shift did not alternate. In one simultaneous probe it healed in 10.3 and 15.0 s, while the new commit had reported no heal at the probe's timeout of 200 s, which included filling the backlog.

### The final code against 0.4.0

The same method, without the killed source and the hot paragraphs. All exports were identical.

| Figure | 0.4.0 | `bce30093` |
| --- | --- | --- |
| Heavy shift of keystrokes, s | 4.7, 4.9, 4.1 | 3.6, 3.8, 4.1 |
| Its MB; peak resident MB | 7.9; 605, 731, 628 | 5.6; 612, 558, 579 |
| Heavy shift of the usual mix, s | 7.0, 6.2, 7.1 | 6.2, 4.7, 6.4 |
| Its MB; peak resident MB | 12.6; 910, 825, 769 | 9.2; 630, 547, 668 |
| Those two scenarios whole, with their backlogs and checks, s | 163, 156, 155; 180, 170, 169 | 181, 178, 190; 214, 204, 219 |
| One laptop: median and worst of nine, s | 1.00, 1.43 | 0.99, 1.10 |
| Its save p99, ms; peak resident MB | 129, 96, 87; 373, 337, 361 | 80, 109, 48; 405, 415, 441 |
| Save p99, ms | 47, 21, 21 | 23, 29, 59 |
| Visibility p99, ms | 108, 43, 49 | 62, 60, 71 |
| A receiver's CPU, % | 21, 24, 21 | 23, 26, 29 |
| Resident MB | 191, 196, 198 | 224, 243, 224 |

The heals are no slower, but **a whole heavy scenario takes 11 to 30% longer in every run,** and resident memory is about 30 MB higher. Neither was profiled.
