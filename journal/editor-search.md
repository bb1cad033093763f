# Full-text search

## Problem

Search must answer in 100 ms on 400,000 nodes with 18 MB of text, under 1,000 edits a second, in a
peer that is already at its 150 MB budget. Engineers search for fragments of part numbers and of
compound words, so matching whole tokens is not enough.

## Options

| Option | Result |
| --- | --- |
| Read every node for each query | 195 to 208 ms on an idle peer (three runs).  |
| Lucene, or posting lists of trigrams | Not built. About 16 million trigram occurrences would cost an estimated 15 MB or more, and every edit would have to update them. |
| An index in the browser | Not built. The tab would download the whole text before the first search. |
| A 2,048-bit signature of trigrams for each block of nodes | 5.6 MB of heap in 14,455 blocks, built in 0.77 s. Five single queries on an idle peer took 9 to 48 ms. Chosen first, and replaced: see below. |

A signature only selects candidates, and each is checked against a snapshot. So the table is
append-only: a changed node is added again, and its old entry can cost time but never give a wrong
hit. The table is rebuilt once a quarter of its entries are outdated.

## What was learned

- The first plan took the changed nodes from each edit's steps. Those name a paragraph's text family
  and not its split-off members, and name only the root of a restored subtree, so hits would have
  been missed. The executed form names exactly the nodes whose visible text changed.
- Reusing the last decoded parent in a snapshot was expected to shorten the tail as well. It could
  not be seen: p90 for two words went from 154 to 113 ms, but for one word from 97 to 114 ms, while
  the machine's load average went from 18 to 44. The medians were 46 to 51 ms and 47 to 61 ms.
- Words that are each common, but rare together in one node, are the slow case (worst 354 ms under
  load): most blocks pass the filter. Smaller blocks would help, at the cost of memory.

## From signatures to a word index

The signatures' tail was structural: a block with 30% of its bits set passes most short or common queries, and each candidate
is a decode. The manual has 104,000 distinct words, so the index now maps words to blocks of 16 nodes. A query's word is
found as a substring in the vocabulary, which keeps fragments of part numbers and makes two-letter queries indexable. The
postings are one log in which each links to the same word's previous one, so a word has no array of its own.

Median and p90 in ms, input to paint under load, on four cores of a busy machine; one run each. A build shared those cores
during part of the first.

| Query | Signatures | Word index |
| --- | --- | --- |
| One word | 60, 110 | 38, 56 |
| Two words | 65, 155 | 45, 73 |
| A phrase | 55, 185 | 40, 73 |
| An absent word | 45, 141 | 25, 37 |
| Two letters | 380, 1,009 | 39, 56 |

- The word index's run also sends the request a frame earlier, from a layout effect. That was not timed separately.
- The index is larger, by calculation about 10 MB against 5.6 MB. Resident memory after the run was 208 against 213 MiB.
- An outdated index is now replaced in the background, and the tab asks for a new one after a catch-up.
- Phrases of two common words remain the slowest, because the index has no positions.

## From the word index to a scan

The index made the first search after a start or a catch-up wait two seconds, and kept the peer at 207 to 217 MiB. The first
table had rejected "read every node" at 200 ms, but that decoded each node. The stored records are uncompressed UTF-8, so the
peer now filters their bytes and decodes only candidates:

1. `AnchorFilter` looks for the query's rarest three characters, eight bytes a step, across the records of a block.
2. `TermFilter`, a Shift-And automaton, checks a record that passes for all terms.
3. The node is read from the snapshot, which rejects superseded records.

Mapped pages are released behind the scan. The index is kept in `keel.benchmarks.search`, where `SearchBenchmark` times both
alternately and compares their hit counts. Median and worst in ms, for 100 queries each on 400,000 nodes, with the peer's JVM
options; one run, while a build shared the four cores.

| Query | Scan | Word index |
| --- | --- | --- |
| The first, without the ahead-of-time cache | 101 | 1,545 to build |
| One word | 12.5, 57 | 3.0, 42 |
| Two words | 28.9, 72 | 8.7, 42 |
| A phrase | 26.1, 78 | 11.2, 89 |
| An absent word | 25.5, 34 | 2.9, 44 |
| Two letters | 1.8, 32 | 3.5, 540 |
| One letter | 0.3, 5 | 14.1, 31 |

The scan costs 10 to 23 ms more for words. It was chosen because that fits the target, while the index's build and memory did not.
An absent word reads the whole table of 27 MB, at 1.1 GB/s with the page faults, a copy and the checksums. By extrapolation,
4,000,000 nodes would take 250 ms and miss the target; that was not measured.

Not isolated: letting the anchor search cross records, numbering sections from their siblings' types without decoding them, and
loading the search's classes in the training run.

## What the tail is

The benchmark times the peer's share of each search. The rest, the browser's request and frame, is 10 to 22 ms between the medians.
We matched the slow searches of one run with the peer's collector log:

| Total, ms | In the peer | Collection during it |
| --- | --- | --- |
| 174 | 152 | Young 4, full 95 |
| 171 | 159 | Full 86 |
| 121 | 103 | Full 79 |
| 113 | 106 | Full 68 |
| 112 | 87 | Full 76 |
| 110 | 77 | Young 6 and 4 |

The other 480 were within 100 ms. So the tail no longer depends on the query. It is the pause that keeps the heap small
([JVM memory](jvm-memory.md)), and rarer collections would cost resident memory, which is at its budget.

## During a catch-up

Timers in the request handler split six successive searches during a merge of 60,000 edits; two runs on 7 cores of a busy
machine, in ms. The first and last rows are the control: the same scan with no deferred edits.

| Nodes with deferred edits | Snapshot | Applying them | Scan | Collections within these | In the peer, seen by the browser |
| --- | --- | --- | --- | --- | --- |
| 0; 0 | 5; 2 | 0; 0 | 27; 43 | 0; 0 | 44; 68 |
| 2,454; 2,454 | 2; 4 | 36; 33 | 69; 59 | 16; 5 | 116; 116 |
| 14,870; 10,103 | 5; 3 | 134; 101 | 57; 59 | 43; 30 | 204; 185 |
| 29,197; 21,423 | 5; 4 | 194; 196 | 46; 55 | 43; 41 | 258; 262 |
| 30,567; 32,009 | 3; 21 | 177; 262 | 61; 57 | 43; 57 | 246; 344 |
| 0; 0 | 0; 0 | 0; 0 | 46; 84 | 0; 21 | 49; 89 |

So the excess is the work that the merge put off, 6 to 9 µs a node at the peak. The 40 ms that the scan and the browser leave
would cover about 5,000 nodes. These options were considered and not built:

| Option | Why not |
| --- | --- |
| Share the applied records between snapshots | A lone search still pays for all. Back to back, each would pay for up to 14,000 new nodes, which also misses. |
| Skip nodes whose record and edits lack the term | A deletion or several insertions can form a term that none of them contains. Only a test of single characters is sound, and most paragraphs pass it. |
| Search the records without the deferred edits | Fast, but it would miss text that the page already shows. |

## The memory area uses the same matching

The memory area's search ignored only case and took its query as one phrase, so text that the manual's search had found could not
be found again once deleted. Both now use `SearchText` and the same byte filters. The Horspool filter had to go: it skips bytes, and
any of them may start an accented letter.

That costs time for ASCII queries. Median and worst of nine requests in ms, on an 18 MB memory area after 2,000,000 edits; the
builds alternated three times:

| Query without a result | Horspool, case only | Shared filters | Also skipping lead bytes that cannot fold to ASCII |
| --- | --- | --- | --- |
| 14 ASCII letters | 193, 347 | 340, 595 | 323, 426 |
| 3 ASCII letters | 259, 313 | 341, 387 | 307, 343 |
| A Cyrillic word | 560, 604 | 325, 375 | 339, 372 |

The last column's gain was too small for its special case, and it was dropped.
