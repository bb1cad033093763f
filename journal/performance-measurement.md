# Measuring the finished peer

The findings below are of commits up to `381cdd9`. `heal-time.md` and `tree-resolution.md` have what changed them.

## Problem

Wall times on the development machine varied by a factor of two with its load. The figures of
`docs/performance.md` were therefore taken on an idle machine, alternating between versions.

## What the measurements overturned

- **The heal did not get faster.** Baseline 1,185, 1,474 and 1,209 ms; `1fb3f07` 1,395, 1,374 and 1,035 ms.
  The work since the baseline halved the CPU time of a heal, but not the laptop's one thread.
- **C1 has a price in a merge.** C2 alone takes a warm merge from 485 to 342 ms (typing) and from 451 to
  332 ms (moves). Neither is near 100 ms, so the choice in `jvm-compiler.md` stands.
- **A single move is not flat.** One move a call takes 11 µs over 6,000 moves and 31 µs over 60,000, while
  batches stay at 7 to 12 µs. The guess, unprofiled, is that each call walks the moves that were rejected
  as cycles, which accumulate.
- **One paragraph was quadratic.** At 1,000 edits a second, save p99 was 427, 873, 1,432 and 8,364 ms in
  successive 15 s intervals. Stack samples were in `Text.getRank`, called for every word change at each
  keystroke. `769b473` removed that scan.
- **The heavy shift was far off**: 22.4 s, and 29.3 s in a repeat on a busier host.

## What failed

- The first run of `MergeBenchmark` gave nothing: an import had become several edits, and the fixture read
  only the first. No test runs that benchmark.
- Timeouts of 60 and 125 s ended the long table, deep nesting and heavy shift after their heals but before
  their export checks. The first two passed when repeated. The heavy shift's repeat was still in its
  check at 200 s, so its exports remain unchecked.
