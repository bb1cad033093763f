# Method profiles in the ahead-of-time cache

## Problem

In the first heal of a process, the compilers took 40% of a laptop's CPU time, on two cores that the merge also needs.
`jvm-start.md` says that the cache holds method profiles. It held none: `-XX:-AOTReplayTraining` was in `jvm.options`, so it also
applied to the step that assembles the cache, and that step then dropped them. The smoke test of the archive now checks for them.

## Method

A stopped laptop and a stopped desk of a real cluster, with the 400,000-node manual, are copied and started. The desk is ahead by 80,000 or by 980,000
keystroke edits. The laptop is a new JVM on two cores. It has an editor open and saves 50 edits a second, and goes online after 2 to 5 s.
CPU time is from `/proc/PID/task/*/schedstat`, until the laptop shows the desk's last edit. The machine was shared (load average 20 to 40 on 32 cores),
and the variants alternated. Each figure is one run.

| Variant, on the code of `a9d68c18` | 80,000: heal s, CPU s | 980,000: heal s, CPU s (C2, C1) |
| --- | --- | --- |
| No profiles | 1.07, 1.8; 1.09, 1.8; 0.92, 1.7; 1.01, 1.7 | 5.3, 9.3 (2.2, 0.7); 5.4, 9.5; 5.4, 9.6 |
| C1 only | 0.59, 0.9; 0.68, 1.0 | 4.7, 7.3 (0, 0.6) |
| No profiles, `Tier3DelayOn=0` and a threshold of 2^16 | 1.10, 1.9; 0.86, 1.5 | |
| Profiles of a real heal, the JVM's threshold of 2^11 | 0.74, 1.3 | 5.2, 9.2 (2.1, 0.5) |
| The same, 2^16 | 0.67, 1.0 | 4.7, 8.0 (1.5, 0.4) |
| The same, 2^18 | | 4.5, 7.3 (0.9, 0.5); 4.5, 7.4 |
| The same, 2^20 | | 5.0, 8.1 (0.6, 0.5) |
| The training run without C2, 2^16 and 2^18 | 0.67, 1.0 | 4.4, 7.7; 6.0, 9.5 |
| The training run with C2, 2^16 and 2^18 | 0.69, 1.0 | 4.4, 7.5; 5.2, 8.4 |

## Why it works

Without profiles, each method runs C1's profiling code, which is about half as fast, and goes to C2 after 5,000 calls. A merge has hundreds of
such methods and no hot spot, so C2 cannot repay its time. A method that the training run has compiled gets plain C1 code instead.
That code asks for a higher tier only every 2^`Tier2InvokeNotifyFreqLog` calls, so this option is in effect the threshold of C2. It is now 2^17.
C1 alone is as good for a first heal, but a warm peer is 1.45 times as fast with C2 (`jvm-compiler.md`).

## The training run

- It compiles a method after 32 calls, since the cache names only compiled methods. In a heal, about 40 methods then get profiling code instead of 530.
- Four peers merge instead of two, with event streams, page reads and the conflict count.
- Sixteen clients save at once. One client had waited for 6,000 `fsync` rounds: 37 s on a busy disk, of a timeout of 60 s, after which the build has no cache.
- The first version had 100 sections and all tiers. At a load average of 75 it exceeded a timeout of 120 s. It now has 40 sections, stops at tier 2, and
  has five minutes. At a load average of 100, tier 2 took 78 CPU s against 130. Heals of 80,000 edits with its cache took 3.1, 3.3 and 2.7 CPU s against 3.8, 4.1 and 3.3,
  and those of 980,000 took 19.5 and 20.3 against 20.2 and 16.6. So the list of compiled methods is the gain, and the type profiles are not.
- It does not reach `CombiningDecoder`, which so gets the JVM's usual tiers.

## Cost

The cache has 72 MB instead of 57, and about 12 MB more are resident. The time to the first save did not change (0.6 to 0.8 s).
`init`, `import` and `export` keep the earlier settings. `ArchiveRelocationMode=0` did not lower the resident size of one process.

With the same jars, side by side, one run each at a load average of 80: `keel verify` of a million edits took 5.7 s with either setting. A new peer that was offered
4,000 saves a second needed 85 s for 60,000 against 75 s, so the saturated save path may be a tenth slower until C2 reaches it. Its receiver used 21% of a core against 33%.
