# How the end-to-end benchmark measures

## Problem

The figure that matters is the time from a silent heal until the slowest of 150 peers shows every
acknowledged edit. The driver shares 32 cores with those peers, must not tell them about faults,
and must be able to drive any commit. The kernel at hand has nftables but no netem.

## Decisions

Except for the markers, the alternatives were rejected by reasoning, not by measurement.

**Stopping the clock.** Comparing versions fails under live load, because they are never equal.
Asking each peer for each peer's last edit takes 22,500 requests during the heal. Pausing the load
to save one last edit on each side would be exact, but lets peers drain their queues first. At first one peer on
each side saved a marker after that side's latest edits, and every peer polled each marker in turn. That
was an upper bound: it added a delivery and a save, and one round trip for each of up to 46 sides. Now
`POST /edits/missing` takes all the latest edits in one long poll. Stopping the load after the clock and waiting for equal
versions took a further 0.12 to 0.26 s in six of the seven 150-peer heals below, and 1.3 s in the
overloaded one. The clock starts before `nft` runs, which took 11 and 37 ms in two trials.

**Partitions.** A proxy cannot reproduce TCP's retransmission backoff, which is the main threat to
the heal time. So each peer has a loopback address in a private namespace, and nftables drops
packets on the input hook, where the sender gets no error. This depends on peers binding outgoing
connections to their listen address, so every heal first checks that an edit did not cross. The
proxy remains for delay and rate limits. It hides the delay from congestion control, so poor Wi-Fi
has to be measured across machines.

**Traffic.** An exact model of every peer's view would repeat the product. The generator keeps one
approximate tree and accepts rejections: 30 and 19 in the two 80,000-edit backlogs below. After
600,000 edits a 100,000-node manual had 96,697 visible nodes.

**The manual.** With seed 1 and 400,000 nodes it has 17.8 MB of text (7.7 MB with gzip) and depth
10; the trace that the baselines use has 18.2 MB (7.9 MB) and depth 10.

## A wrong guess

The driver first used ZGC for every subcommand. Committing its initial heap took 3 to 8 s on a busy
machine, and `firewall` missed its schedule. Only `run` uses it now.

## Fitting the checks into a short run

On separate machines, most of the time went into the harness, and three runs ended before their checks.
The figures after the changes are from 10 to 27 peers on separate machines.

| cost | cause | change | after |
| --- | --- | --- | --- |
| Many minutes for 1.9 million acknowledged edits | One request an edit, on 8 connections to each peer, for 8 peers at a time | 10,000 ids a request, all peers at once | 0.8 s for 1.3 million |
| 46 to 58 s for 150 exports | 12 GB through one machine | Peers hash their own export, and the driver checks that against the exports that it downloads | One export's time: 2.5 to 11 s |
| 15 to 25 s for one export after a heal | A fault of the product: 2,000 lookups each scanned all changed records | The scans count toward the limit on lookups | 2.5 s |
| 25 to 45 s of set-up | Several exports, one of them parsed twice | One export | 2.4 to 4 s on a new manual |
| 17 s for each partition | 7,000 edits a second | 16,000 a second, with more connections to the laptop and four event loops | 8 s |

A digest is the peer's own word, so the fault checker, which trusts no such value, still downloads every
export. Tests show that the benchmark's checks fail on an export that differs and is not downloaded, on one
lost edit among 25,000, and on a real peer whose disk was replaced with an unsent edit on it.

Three errors of the driver were found on the way. A burst shared its connections with the live load, so
the 3.9 s that other saves seemed to wait were spent in the driver's queue; the p99 is 22 ms. The first
300 ms of a move storm's partition counted as connected, which probably explains visibility times of
1 s in that phase. And every peer was asked for its status at the moment of the heal.

A wrong guess: a 4 GB initial heap was meant to keep the driver from stalling. On a fresh virtual machine
committing it took 20 s, and the driver missed its first slot. The firewall's removal was late by
13 ms at the median and 35 ms at worst, over 273 runs of it; that counts against the heal.

## First runs with 150 peers

400,000 nodes, nftables partitions, one 32-core AMD EPYC virtual machine and one disk for all peers.
**Other builds and tests ran on the machine at the same time** (load average up to 120), and each
figure is a single heal. All exports were identical and valid after every heal.

    # A, product at af1881f
    bin/keel-bench run laptop move-storm --peers 150 --heals 1 --rate 50 --bulk-rate 1000 \
      --warmup-seconds 5 --verify-each-heal --peer-java-options='-Xmx200m -XX:TieredStopAtLevel=1'
    # B, product at 4959f1d
    bin/keel-bench run laptop move-storm move-storm move-storm crashes --peers 150 --seed 2 \
      --heals 1 --bulk-rate 1000 --verify-each-heal --peer-java-options=-Xmx200m

| run | scenario | live load a second | heal to identical | heal to one version |
| --- | --- | --- | --- | --- |
| A | laptop, 20,000 against 60,000 | 50 edits | 2.81 s | 2.94 s |
| A | move storm, halves, 51 forced cycles | 50 moves | 0.63 s | 0.76 s |
| B | laptop, 20,000 against 60,000 | 1,000 edits | 9.71 s | **11.01 s: failed the 10 s limit** |
| B | move storm, halves, 54 forced cycles | 50 moves | 0.31 s | 0.57 s |
| B | move storm, thirds, 50 forced cycles | 50 moves | 0.73 s | 0.89 s |
| B | move storm, five isolated, 46 forced cycles | 50 moves | 0.22 s | 0.34 s |
| B | 15 peers killed and restarted | 1,000 edits | 4.04 s | 4.19 s |

At 1,000 edits a second a peer used 16% of a core, so 150 of them used 24 of the 32 cores before a
heal began. During B's laptop heal they got only 17% each, which suggests that the machine was
saturated. Resident memory was 330 MB (A) and 365 MB (B). Without a heap limit it was 450 to
1,200 MB with under 20 MB live, because the serial collector grew the old generation instead of
collecting it. For a few seconds after an even or three-way split, visibility within a side had a
99th percentile of 0.7 to 3.4 s.
