# The first conflict list of an aged manual

## Problem

After 10,000,000 edits, the first list after a start took 148 s and over 1.7 GB in 0.3.0. The target is 1 s in a heap of 256 MB.
The [order detector](order-detector.md) had since made every inserted node a candidate too.

## Method

Directories of `history.sh`, opened in one process with the peer's JVM options and a profiler. The machine was at a load average of 40 to 77 on 32 cores,
so the times are single runs and perhaps twice those of an idle one. The counts are exact. Each variant gave the same list for one directory.

## What each change gained

| Change | Edits | Before | After |
| --- | --- | --- | --- |
| The cache of decoded nodes evicts the oldest, not all; with the next row's test of the state, on old flags | 2,000,000 | 14.4 s of CPU time | 13.3 s |
| The flag of a late edit is cleared, and a deleted node's seen order makes no candidate | 2,000,000 | 259,594 candidates, 185,258 deleted | 85,416 and 17,598; 12.4 s |
| Searches run in the order of the tree, with a quarter of the cache | 10,000,000 | 32.8 s | 27.7 s |

96% of the late-edit flags were false. A node that was edited in a deleted chapter kept its flag through the restore and every later deletion.
`LivenessResolver` now computes the flag whenever it visits a node. Directories of format 3 keep their old flags until then: 405,496 after 10,000,000 edits, whose search takes 35 s.
Both directories now list their conflicts in a heap of 256 MB; the index takes about 50 MB.

## Wrong guesses

- A third of the candidates should have taken a third of the time. The remaining ones are visible inserted nodes, whose search reads two neighbours, wherever those have moved.
- Repeated decoding of large ancestors seemed to be nearly all of the time. In the order of the tree, first decodes are half of it: the search reads 337,000 distinct nodes.

## The limit that remains

**The target is missed by over ten times.** While each inserted node is a candidate, a search reads most of the visible manual. Only a stored index avoids that, and none was built:

- It must store what each search has read, an estimated 2,000,000 pairs, and match a checkpoint that is written every few seconds. That takes a base, a difference and a list of pending changes, each consistent after a crash.
- A joiner would still search once.
- Storing only the list for one version would answer at once after a start, but not after the first edit.

Clearing the old flags in the upgrade was rejected, as it would rewrite 400,000 archived records before the first save.
