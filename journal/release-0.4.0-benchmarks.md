# Release 0.4.0 against 0.3.0 on a LAN

A heavy shift heals a third faster, and two mixes that stalled 0.3.0 no longer do. Small heals, saves and CPU did not
measurably improve. Memory, the conflict refresh after a heavy shift and the `overwrites` mix became worse.
Of the targets below, only that for visibility on three peers is met.

## Method

Old is `b50e2735` and new is `9798c22c`. They ran alternately, three times each, on a virtual machine with 32 AMD EPYC cores
that ran nothing else, both with the new commit's driver:

    NEW_CHECKOUT/benchmarks/scripts/targets.sh CHECKOUT/bin/keel OUTPUT_DIRECTORY

Four lanes run in parallel. Each has three peers with two cores each and 400,000 nodes, and two cores for its driver.
Partitions use nftables. The script has each workload's options. These conditions limit the figures:

- The lanes share a disk and the memory bus, so saves are timed beside two heavy shifts.
- The host has other tenants. In run order, the virtual CPUs waited 328, 31 and 124 s in all (old), and 44, 101 and 190 s (new).
  The first old run is the slowest for the heavy shifts, so medians are the fair comparison.
- Backlogs are filled at 10,000 to 12,000 edits a second, which saturates three peers: save p99 in that phase was 4 to 22 s.
  Peak memory includes that phase.
- The warm-up is 35 s for the steady load and 3 s for the two stalling mixes, so CPU and slowest saves include compilation.
- The killed source is one of the three peers, and the heal time includes its restart. It does not test the target of 1.25 times.

## Results

Each cell has runs 1, 2 and 3. All 24 workloads of the new commit passed their export checks. No check of the old commit failed,
but five of its workloads reached a timeout: `table_rows` in every run, before its load ended, and in run 1 `hot_paragraphs`
and `idle`, at the script's overall deadline.

| Figure | Old | New | Target |
| --- | --- | --- | --- |
| **Heavy shift, keystrokes:** heal, s | 10.23, 6.81, 7.81 | 5.26, 4.86, 6.16 | 2.5 |
| the main side alone, s | 3.58, 2.81, 2.60 | 2.52, 2.66, 2.84 | |
| history, s | 28.8, 17.2, 15.6 | 17.8, 17.6, 15.8 | |
| save p99 in the heal, ms | 146, 90, 68 | 90, 105, 111 | 20 |
| slowest conflict refresh, s | 6.6, 4.9, 3.9 | 9.2, 8.4, 7.2 | |
| peak resident memory, MB | 576, 605, 658 | 714, 591, 733 | 350 |
| received by the laptop, MB | 7.0, 7.1, 7.0 | 7.9, 7.8, 7.8 | |
| **Heavy shift, usual:** heal, s | 16.36, 10.46, 11.36 | 7.99, 7.57, 7.39 | 4 |
| the main side alone, s | 6.49, 4.07, 4.33 | 3.66, 3.75, 3.00 | |
| history, s | 33.8, 26.3, 23.8 | 20.5, 25.8, 25.0 | |
| save p99 in the heal, ms | 221, 152, 152 | 199, 173, 144 | 20 |
| slowest conflict refresh, s | 13.2, 12.4, 10.8 | 15.4, 17.9, 17.3 | |
| peak resident memory, MB | 823, 704, 799 | 812, 774, 831 | 350 |
| received by the laptop, MB | 11.7, 11.8, 11.7 | 12.6, 12.4, 12.5 | |
| **One laptop, keystrokes:** heals, ms | 953/756/702, 838/850/566, 864/723/958 | 694/836/738, 1062/847/910, 916/860/887 | 300 |
| median and worst of nine, ms | 838, 958 | 860, 1062 | |
| save p99 in a heal, ms | 61, 44, 60 | 55, 83, 104 | 20 |
| **One laptop, usual:** heals, ms | 1099/1280/733, 992/726/935, 1147/930/1435 | 1262/1210/813, 1252/950/787, 1665/1026/1102 | 300 |
| median and worst of nine, ms | 992, 1435 | 1102, 1665 | |
| save p99 in a heal, ms | 86, 51, 103 | 98, 97, 135 | 20 |
| **Source killed, keystrokes:** heals, ms | 4757/5244/5108, 2362/3923/3546, 4592/3881/4173 | 4404/4391/3443, 4599/4690/5750, 4302/3343/3427 | |
| median and worst of nine, ms | 4173, 5244 | 4391, 5750 | |
| save p99 in a heal, ms | 3299, 2390, 2884 | 2587, 2996, 2234 | |
| **`overwrites`:** heal, s | 1.64, 1.85, 1.46 | 1.66, 2.95, 2.25 | 2 |
| history, s | 4.1, 5.0, 4.0 | 9.6, 9.0, 5.9 | |
| save p99 in the heal, ms | 191, 122, 206 | 524, 568, 420 | 20 |
| **Usual load:** save p99, ms | 17.1, 15.5, 19.1 | 15.3, 16.4, 11.7 | 5 |
| visibility p99, ms | 40, 45, 47 | 41, 40, 38 | 150 |
| CPU of the receiver, % | 21.0, 18.6, 19.8 | 22.3, 19.8, 22.8 | 6 |
| resident memory, MB | 189, 197, 190 | 206, 211, 229 | 150 |
| **Idle,** the 15 s after that load: CPU, % | timeout, 1.8, 3.3 | 2.0, 2.0, 2.1 | 0.3 |
| resident memory, MB | timeout, 184, 193 | 179, 181, 186 | 150 |
| **`hot_paragraphs`:** slowest save, ms | 635, 560, 584 | 536, 570, 422 | 100 |
| save p99, ms | 510, 455, 463 | 371, 431, 328 | |
| visibility p99, ms | 8765, 8561, 9437 | 607, 603, 474 | |
| **`table_rows`:** slowest save, ms | timeout after 52 s in every run | 126, 280, 195 | 100 |
| save p99, ms | | 75, 172, 106 | |

The driver does not time the exact conflict count; the slowest conflict refresh of an open editor is the nearest figure.
The `overwrites` mix heals in under 2 s on the old commit, so it does not reproduce the 10 s for which its target was set.
The heavy shift on eight cores (`eight-cores` in the script) was not run. The causes of the regressions were not profiled.

## The rehearsal

One run each of `b50e2735` and `55318b53`. That machine lacked nftables, so the driver's TCP proxy carried all traffic. Backlogs
were filled at 14,000 to 16,000 edits a second, which was too fast, and the stalling mixes had no warm-up.

| Figure | Old | New |
| --- | --- | --- |
| Heavy shift, keystrokes: heal; peak memory | no heal within 215 s of the start | 3.80 s; 607 MB |
| Heavy shift, usual: heal; peak memory | 11.17 s; 687 MB | 6.00 s; 835 MB |
| One laptop, keystrokes, ms | 1359, 1002, 932, 768 | 1027, 1114, 1038, 773 |
| One laptop, usual, ms | 1552, 991, 935, 1382 | 1339, 1052, 1066, 923 |
| Source killed, ms | 4658, 3017, 2967, 5251 | 5385, 3033, 3420, 4600 |
| `overwrites`: heal; save p99 | 1.93 s; 139 ms | 1.55 s; 186 ms |
| Usual load after 60 s: save p99; receiver's CPU; memory | 22 ms; 16.8%; 183 MB | 15 ms; 17.2%; 206 MB |
| Slowest save: `hot_paragraphs`; `table_rows` | not reached before the deadline | 1067 ms; 1055 ms |
| **150 peers on 32 cores,** 20 s after a warm-up of 30 s: visibility p50; p99 (target 0.5 s) | 3.1 s; 6.9 s | 3.7 s; 8.4 s |
| save p50; p99 | 1.6 s; 14.5 s | 0.19 s; 1.2 s |

Both runs of 150 peers reached the timeout of 160 s before the final export check had ended, so their exports are unchecked.
The old one has only 270 visibility samples against 824, so the two percentiles do not rank the commits.
