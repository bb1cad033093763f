# Where the time goes in 0.4.0: 150 peers on shared Wi-Fi

An independent run (by a model) of commit `47f3fe4e`, with the layout and network of [Measuring sites](sites-measurement.md): 105 desks on 35 machines, and 45 laptops of two cores behind 300 Mbit/s.
Tracing and a sampler were on, and the machines' tunnels use their cores. Each release had a new manual on the same machines, one after another; they did not alternate.
All exports were identical.

| Heal to identical | Limit | 0.2.0 | 0.3.0 | 0.4.0 |
| --- | --- | --- | --- | --- |
| **Shift:** 20,000 against 60,000 edits, three heals | 1.0 s | 4.4, 3.1, 4.7 s | 7.7, 5.4, 4.4 s | 4.9, 5.4, 5.6 s |
| Its median peer; MB to a laptop | | 1.5 s; 1.2 | 1.9 s; 1.4 | 1.8 s; 1.6 |
| **Heavy shift:** 300,000 against 1,000,000 keystrokes, one heal | 5.0 s | 27.1 s | not run | 44.7 s |
| Its median peer; MB to a laptop | 4.2 MB | 5.1 s; 9.2 | | 6.1 s; 11.4 |

The limit is the estimated entropy of the backlog, times 45 laptops, at 300 Mbit/s. The estimate is the measured entropy of the words, plus an assumed
five bytes for each surviving change and one for each tombstone. The bytes of 0.4.0 alone need 1.9 and 13.6 s.

## The heavy shift

Seconds from the heal. The traces also count the live edits that a late peer has fallen behind on, so they end 3 s after the benchmark's clock.

| Phase | Half | 90% | Last |
| --- | --- | --- | --- |
| A laptop has a link | 0.1 | 0.2 | 0.3 |
| It begins to merge its last composition | 14.9 | 23.1 | 47.4 |
| It has merged everything | 15.3 | 23.6 | 47.8 |
| The same on 0.2.0 | 13.2 | 19.4 | 27.7 |
| A desk has merged everything | 6.1 | 10.5 | 23.4 |
| Every peer has the history | | | 199 |

| Mean, until done or up to the 90% | Laptop | Desk |
| --- | --- | --- |
| Elapsed | 16.2 s | 6.7 s |
| Computing, on two cores | 16.3 CPU s; 0.2.0 used 13.3 | 7.4 CPU s |
| Of that: merge workers, compiler, event loop, collector | 9.1, 3.1, 2.0, 1.8 | 3.5, 1.2, 1.3, 0.9 |
| Samples in which the log's thread waited for the disk | 5% | 18% |
| Receiving | The laptops' total rate was flat until second 12. | |
| Compositions merged, median | 117 | 107 |

- **The median laptop waits for the link.** It gets 2.7 times the entropy, and 24% more than on 0.2.0.
- **The tail is CPU time on slow machines.** Nine of the last ten peers lost 22 to 52% of their time to their host. The last two lost half, and used 30 and 36 CPU s.
  Old and busy laptops are like that, so each must have less to do.
- **The [earlier guess](sites-measurement.md), history downloads, is wrong.** No laptop asked for history before second 32, when 43 of 45 were done.
- **On 0.4.0 a slow laptop seems to get more to do.** On 0.2.0 the last two had lost as much time, but used only 19 and 18 CPU s. Why is not known, and each is one heal;
  the earlier, separate run also took 45 s. The mean laptop is about a fifth worse in bytes and CPU time.

## The shift

- In two heals, the last peer lost over half of its time to its host. In the other it fell behind the live edits, and merged 112,000 edits in 37 compositions.
- A laptop used 3.4, 2.3 and 1.9 CPU s, of which the compiler took 1.4, 0.6 and 0.3. A desk merged 40 to 49 compositions for about 22,000 edits.
- In two heals, half of the desks merged their last composition only after 2.7 s. The 2 s delays of `docs/replication.md` are the suspect; that was not tested.

| Single requests in a heal | Shift | Heavy shift |
| --- | --- | --- |
| Save: typical; slowest 1%; slowest | 36 ms; 526 ms; 2.7 s | 10 ms; 385 ms; 3.1 s |
| Visibility: typical; slowest 1% | 77 ms; 2.0 s | 48 ms; 10 s |
| Slowest conflict refresh of an editor | 12 s | **63 s** |

## Faults on 150 peers: both runs failed

`keel-check record --seed 5150 --export-count 12`, at 1,000 edits a second. The laptops were cut off for 43 s, and they and the founder's machine lost power meanwhile.

- **Run 1.** 149 digests were equal. The one export that the checker parses (`wholeSides=true`) stalled for its 30 s.
- **Run 2,** a diagnosis with a timeout of 300 s. 148 digests were equal. That export was so slow that its peer closed the plain export beside it, and another peer's digest timed out, for an unknown reason.
- **Nothing was lost in run 2.** One of the 148 directories, checked afterwards, holds all 68,530 acknowledged edit ids, and every token that nobody erased. Run 1 was not checked.
- In both, the checker printed "ok" for P1 although it had parsed no final export. It [now says](bugs/checker-passes-without-final-export.md) that P1 was not checked.
- That directory shows the same stalls on one machine.
