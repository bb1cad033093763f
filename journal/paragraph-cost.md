# The cost of an edit in a long paragraph

[The text rule](text-rule.md) has since replaced word changes, and put runs and their index into blocks.

## Problem

A text was one string and one array of runs, and its word changes lay in the node's entry array.
Each step copied all three. Each splice also regrouped all word changes to see whether it touched a
conflict, and hashed the whole text. With 80,000 edits in one paragraph, a heal once did not finish
in two minutes. After the fix of one quadratic term it took 5.3 s, and saves queued for up to 12 s
(four peers on three cores).

## Method

`keel.benchmarks.core.ParagraphBenchmark grow N` lets two peers make N edits of one paragraph
offline, merge, and then make 2,000 *live* edits in turns, with the executed form and against a
revision that is one edit behind. `rewrite N` keeps the length at about 430 characters. Times are
microseconds an edit with the peer's JVM options. They are single runs on a shared machine, where
repeated runs differ by up to a factor of two.

The benchmark prints a digest of all edits and conflicts. It is the same before and after these
changes, so they choose the same keys and write the same word changes.

## Design

- A text stays flat until it is changed while it has over 128 runs or 4,096 characters. Then it
  becomes two persistent AVL trees, of character chunks and of runs. Versions share subtrees, so
  rollback and revisions still only keep a reference.
- A removal names characters by site and offset, so it needs a second index. That index is mutable,
  and each version hands it to the next. A persistent one would be retained by every revision. After
  a rollback it is built again.
- Word changes have their own list: an array up to 64, then an interval tree.
- A splice groups only the word changes from the nearest one that no earlier change reaches.
- Hashes are cached in subtrees and computed on demand, so a batch pays once. The revision is a sum
  over runs whose terms telescope, so it does not depend on where runs are divided.
- The difference of two versions skips shared subtrees.
- The revision cache counts what the versions of a text share once. It had room for only four
  revisions of a paragraph of 1 MB.

| workload | characters | offline | merge | live, local | live, remote |
| --- | --- | --- | --- | --- | --- |
| `grow 4000`, before | 28,454 | 863 | 69 | 7,703 | 948 |
| `grow 4000` | 28,454 | 35 | 14 | 109 | 57 |
| `grow 1000` | 14,636 | 30 | 8 | 97 | 23 |
| `grow 100000` | 478,182 | 52 | 27 | 987 | 72 |
| `rewrite 20000`, before | 430 | 68 | 14 | 137 | 36 |
| `rewrite 20000` | 430 | 27 | 11 | 81 | 27 |
| `rewrite 200000` | 463 | 24 | 9 | 59 | 10 |

## What each change gains by itself

`grow 10000`, with one change taken out of the final code:

| variant | offline | merge | live, local | live, remote |
| --- | --- | --- | --- | --- |
| final, three runs | 32 to 58 | 13 to 24 | 113 to 188 | 45 to 78 |
| flat text at any size | 152 | 80 | 4,398 | 2,203 |
| word changes in an array at any size | 61 | 40 | 514 | 106 |
| hashes of the whole text | 111 | 13 | 6,911 | 3,614 |
| all word changes grouped at each splice | not done in 50 s | | | |
| difference without skipping shared subtrees | not done in 50 s | | | |

The run threshold hardly matters: 32, 128 and 512 gave 15, 15 and 13 µs a merged edit in
`rewrite 20000`. The two other thresholds were not tuned.

## The ordinary case

Merging 60,000 edits of the typing trace, with the versions alternating in one JVM for 21 rounds:

| version | CPU time, minimum / median / maximum | allocated |
| --- | --- | --- |
| before | 307 / 428 / 673 ms | 112 MB |
| word changes always in a tree | 338 / 452 / 588 ms | 117 MB |
| **short lists in an array** | 290 / 435 / 503 ms | 105 MB |
| also `concat` of substrings in place of a `StringBuilder` | 272 / 439 / 582 ms | 110 MB |

The guess that a tree of two or three word changes costs no more than an array was wrong. The time
is now the same within the noise.

## Found on the way

- **Encoding a record was quadratic.** The search for a word change's key ran to the end of the runs
  if that character was gone. A paragraph of 385,000 characters took 20.6 s, and now takes 0.25 s.
- **Split paragraphs.** All paragraphs split from one node share its text, and the executed form
  compared the text and marks of each of them at every keystroke. With 100 paragraphs and one mark
  in each, a keystroke took 50 ms. Visiting only the changed members made that 0.42 ms.
- **Long keys.** Each of those splits nests the keys deeper. Finding the common prefix with
  `Arrays.mismatch` took the same keystroke from 0.42 to 0.18 ms. In `rewrite 80000`, with shorter
  keys, it made no measurable difference.

## On real peers

`keel-bench run usual laptop --peers 4 --mix one_paragraph --bulk-rate 8000 --heals 1 --hold-seconds 1`
healed in 0.95 s, with the exports checked. Four successive heals with `--seed 2 --nodes 20000` took
0.94, 1.30, 1.03 and 0.82 s. These runs had more cores than the 5.3 s above, and include other changes.

Twenty peers at 200 edits a second in one paragraph had a p99 of 6.8 ms for a save and 33 ms for
visibility. The usual mix on the same loaded machine had 6.3 and 33 ms.

## What still grows

- A local splice inside a conflict reads all its sides. The 987 µs above come from conflicts that
  span what the other peer typed in tens of thousands of edits.
- A local splice checks every mark of its text family for being empty, and finds a member's range
  by scanning the family's boundaries.
- Keys get deeper as text is rewritten or split; see [order-keys.md](order-keys.md).
- Loading and saving a record, and listing its conflicts, are linear: 0.3 to 0.4 s to save or list
  478,000 characters. The first edit after a checkpoint loads the record again.
- After heals in one paragraph, save p99 was 55 to 101 ms. In a profiled run, the collector paused
  for up to 28 ms in the young generation and 94 ms in a full collection.
