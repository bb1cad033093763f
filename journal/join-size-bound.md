# How small a join can be after a long history

## Problem

The target is at most 1.25 times the bytes of a new import with the same content. After 10,000,000 edits
the live part is 14.00 MB and its import 5.94 MB. The allowance is 1.48 MB, and 8.07 MB are used.
Is the excess a fault of the coding, of the design, or of the target?

## What a replica must know

`HiddenStateTest` builds two states with the same version, node ids and visible manual. They differ only in
which of two paragraphs was typed in first.

- A remote edit that erases a character applies to one state and not to the other. With this edit format, a
  replica needs the id of each character.
- A laptop that left between the two edits and deleted a paragraph causes a conflict in only one state. A
  laptop can leave at any time, so under these merge rules a replica needs the order of each site's surviving
  edits, whatever its ids are.

## The bound

`JoinEntropyBenchmark DIR` counts the ids of visible nodes, and of their moves, labels and text, that come
from distinct bursts of edits. The workload draws the node of each burst independently. So even given an
id's site and its window of 2^20 counters, its position in the window is about uniform. The benchmark adds up
only that choice. It charges nothing for order keys, timestamps, origins, or which characters a burst typed.

| | 10,000,000 edits, two writers | About 55,000,000 edits, one writer |
| --- | --- | --- |
| Made by | `keel-bench run long-history` | `HistoryGenerator` |
| Visible nodes | 381,000 | 489,000 |
| New import | 5.94 MB | 7.22 MB |
| Allowance | 1.48 MB | 1.81 MB |
| Independent ids | 485,000 | 761,000 |
| A. Node ids alone | 0.41 MB (factor 1.07) | 0.81 MB (1.11) |
| B. The order of all those ids within their windows | 0.74 MB (1.12) | 1.05 MB (1.15) |
| C. Their positions within their windows | 1.20 MB (1.20) | **1.90 MB (1.26)** |
| D. C plus their sites and windows | 1.48 MB (1.25) | 2.43 MB (1.34) |
| Sent beyond the import | 8.07 MB (2.36) | 26.4 MB (4.66) |

- A bounds any joiner that answers with the same node ids.
- B bounds any joiner that can merge a returning laptop's edits by these rules without fetching more.
- C bounds any joiner that can apply this format's remote edits without fetching more.
- D is no bound. It adds an empirical entropy, which a better context could lower.

The factors assume that the text is coded as well as in the import. The uniformity is an approximation,
since later ids survive a little more often.

So the target is **not proved impossible at 10,000,000 edits**, though by D the ids leave no byte for anything
else. The longer history is a counterexample to a factor of 1.25 at every length, narrowly, and only for a
joiner that is a full replica. An earlier claim that raw id bits alone force 1.7 was wrong: most of those bits
name an id that occurs elsewhere too, or one that only this design keeps.

## What belongs to this design

| Part of the 8.07 MB | Size | Why it stays |
| --- | --- | --- |
| Independent ids (D) | 1.5 MB | See above. |
| 35,000 deleted nodes under retained sections | 1.1 MB | Moving a retained section restores them, also offline. |
| Everything else: order keys, child lists, origins, boundaries, timestamps, runs and word changes | 5.5 MB | Child lists and key prefixes are redundant in tree order, but both sides would have to sort, and the time of a join is over its target too. |

That state has no bound in the length of the history, as was believed. Between the two manuals above:

| | 10,000,000 edits | About 55,000,000 |
| --- | --- | --- |
| Child boundaries, which are never removed | 32,000 | 208,000 |
| Segments in the key of a move, mean (maximum) | 2.9 (40) | 14.0 (450) |
| Runs of text | 891,000 | 1,050,000 |

A lone writer is the worst case for [keys](order-keys.md), so the second column overstates a yard with many. Its generator
also [left most split-off sections in the manual](history-growth.md#a-fault-in-the-generator), which caused most of the length of the keys. Their
ids count in the bounds above too, so the narrow counterexample holds for that history, and was not repeated without them.

## Editing before the merge state arrives

Only bound A limits a joiner that first receives the text, the tree and the node ids, so that design could meet
the target. It was rejected on paper.

- A splice names the keys of its neighbours and the word changes that it replaces. A move names the entries that
  it removes. Such a joiner cannot make either, and would save offsets against its checkpoint's version.
- If it goes offline at once, no peer has that version's state on its return. Its acknowledged edits could then be
  converted only by replaying the edit archive, and correctness must not depend on history. Matching them to a
  later state by a diff would misplace them.
- Until then it could not merge an absent member's edits, list conflicts, or pass on its own edits.
- The deferred 7 MB take 0.06 s at 1 Gbit/s. A joiner should fetch them at once, and its traffic until the first
  edit would be as it is now.

## A join without the memory area

After 10,000,000 edits, a join moves 185 MB, which need 30 s at 50 Mbit/s. So its 34 s are within 15% of the limit for those bytes, and only sending less helps.
The joiner's tables have 90 MB of uncompressed live records and 244 MB of compressed deleted ones. Editing before the latter arrive was not built:

- A remote edit can name any deleted node, so every merge would have to stop, fetch a record and start again. Until then its successors wait too.
- 13 handlers in `core` still substitute a value for a record that is not fetched. Such guesses once gave one version two states.
- The conflict list needs deleted nodes: 11,016 of that manual's 13,140 conflicts are edits of one.
- A joiner whose source is lost would hold an incomplete manual, which only a promise of other peers to keep the rest makes safe. The protocol has none.
