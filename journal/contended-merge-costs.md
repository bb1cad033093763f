# The merges and edits of a paragraph under overload

Fault runs on 1,000 peers did not recover, and exports on 30 peers took 8 to 39 s. Their profiles showed text merges, and the coding of a few hot records.
A simulation in one process repeated that: each author makes the fault checker's edits of one paragraph, and lacks a random number of the latest edits.
Bytes and calls are exact. Times are single runs of CPU time on a shared machine with a load of about 90 on 32 cores.

## Merges

The simulation's profile was flat, and did not show the real peers' cost in `Lifetime.isRemoved`. That needs tombstones of some authors *and* gaps of others
for the same words (`ContendedHistory.addEqualRemovals`).

| Change | Calls for 16 authors | For 64 | Ratio |
| --- | --- | --- | --- |
| Before | 14.5 million | 1,833 million | 126 |
| Equal tombstones meet the gaps once, and lifetimes are grouped by copy | 6.6 | 209 | 32 |
| and what a branch has seen of a cell is derived once (`CellHistory`) | 1.8 | 17 | 9 |

The merge of 64 authors took 40 s, and now 0.5 s of wall time. On 40 states of the simulation with 250 authors, merges went from 10.5 s to between 6.8 and 8.5,
and with 30 authors they did not change. The conflict lists of those states went from 5.9 s to about 2, because `ConflictVersions` builds each distinct text once.

Two builds gave the same edits and sides for 2,256 histories of 16 workloads of the intention checker, and for 100 of `ContendedHistory`.
They first differed, which showed [a divergence](bugs/conflict-id-depends-on-arrival-order.md). Its fix came after the comparison.

**Wrong guesses.** `BranchRanking` classifies each branch once, not in each comparison. Queueing equal pieces as one halved the 8% of that step; it was dropped,
because it changed the order on which the releases of earlier formats depend.

## Edits

Each author prunes and archives what they see, so concurrent authors repeat that work. *n* is the number of entries of sides, which grows with the concurrent edits.

| One edit in | 100 authors, lag up to 500, 2,000 edits | Compressed | Of that raw: archived sides | Gaps |
| --- | --- | --- | --- | --- |
| *n* / 40, at most 32 (before) | 13.2 MB | 6.3 | 4.0 | 1.2 |
| the count of recent stored merges | 12.3 | 5.5 | 2.7 | 1.7 |
| *n* / 8, which also changes small texts | 9.4 | 3.6 | 1.0 | 0.3 |
| (*n* / 24)² | 9.6 | 3.4 | 1.0 | 0.2 |
| (*n* − 64) / 8, with the columns below | 11.0 | 4.3 | 1.7 | 0.9 |
| **(*n* − 64) / 2, at most 256,** with the columns | 9.0 | 3.2 | 0.8 | 0.4 |

With many sites, the contexts of heads are half of all bytes. They were written in the order of the author's site indexes, with codes that depend on the rest of the edit.
As sorted columns, the same edits compress 3% better with 30 sites, 7% with 250, 16% with 400 and 24% with 960, in blocks of 128 KB. Only contexts of 32 sites or more use them.

A typist's entry for each winner of a range had added 25% to the edits of 30 authors. Only the two winners that a conflict would list first now get one.

| Documents, sites, lag, edits | Edits before | After | Compressed before | After | Last record before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 30, 30, 100, 3,000 | 9.8 MB | 8.7 | 3.6 | 2.9 | 282 KB | 465 |
| 100, 100, 500, 2,000 | 13.2 | 9.4 | 6.3 | 3.3 | 868 | 650 |
| 120, 960, 500, 3,000 | 38.5 | 28.9 | 17.7 | 8.6 | 991 | 976 |

**The cost** is later pruning, so a record can be larger between two cleanups. The run with 250 documents in one heap of 6 GB, which had just fitted before, ran out of memory with all changes.
It had passed with the new share and the columns alone (12.6 to 5.4 MB compressed). The heap of one peer was not measured.

### Why the edits are not linear

`editsAreLinearInTheirAuthors` still fails. The changes above are constant factors. No safe linear design was found:

- **Naming the heads is itself linear in them.** An edit must say which of *n* concurrent versions its author saw. Without any stored merge, the contexts
  and the removals of entries of that test's 120 authors are still 839 KB of 3,971, and grow as fast. A hash of the set needs a receiver that can find that set,
  and one that has only a composition or a later state cannot.
- **A derived merge needs its inputs.** The receiver would repeat the merge on the state that the author saw. Pruning and compositions discard that state
  at different moments on different peers, so one version would have several states.
- **Equal merges cannot share an id,** because a composition decides by an id's site and counter what its receiver holds. Under lag they are not equal either.

## Records

A saved record read all its sides to find their symbols, and its stub had the contexts of all heads. A checkpoint decoded what it had just encoded,
and a scan for pictures encoded it. On 1,000 peers these were 7%, 2%, 4% and 2% of the samples in Java. They are removed; the gain was not timed on real peers.
A checkpoint still encodes each changed hot record (8%), and the next edit decodes it again (3%).

## A text that keeps changing

| Option | Verdict |
| --- | --- |
| Repeat the merge on a worker without a limit | Not built. The request could starve. |
| Defer its remote edits, as a burst of typing does | Not built. That queue holds 1 MB, and a composition empties it. |
| **Start no remote merge until the request has ended** | Chosen, after two outdated merges. Senders wait for credit, as they did for a blocked event loop. |

A splice against an old revision is still merged on the event loop, because it reads the tentative state of its edit. Its cost is linear in the changes since:
0.13 s for 1,000 changed sentences in one paragraph, and 0.6 s for 16,000. Merging only the client's sentences would end that,
but a resized mark reads the cells of the whole text. It was not built (`SharedMergeTest`).
