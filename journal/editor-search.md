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
