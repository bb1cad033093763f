# The size of a live record after years of editing

## Problem

A join sends only the live records, so it was expected not to grow with history. The first long run
showed otherwise: 10.6 MB for a new manual, 16.4 MB after 1,000,000 edits, and 29.7 MB after
10,000,000, at the same number of visible nodes.

The live records after about 9,000,000 edits (380,146 nodes, 43.8 MB) held:

| Part | Count | Note |
| --- | --- | --- |
| Text | 17.1 M characters | as in a new manual |
| Word changes | 425,920 | an id, two keys and the word; 87% only repeat present characters |
| Runs | 661,062 | 1.6 key segments each |
| Targets and origins | 74,818 and 50,549 | 2.7 key segments each, and timestamps |
| Initial placements | 380,146 | 1.6 key segments each, as most nodes were inserted later |
| Child boundaries | 28,641 | never removed |

## Options

All on those same records, in chunks of 256 KB unless stated.

| Encoding | Records | Compressed |
| --- | --- | --- |
| As it was | 43.8 MB | 28.3 MB |
| Word changes as offsets into the text, run keys as differences, ids relative to the two latest sites | 33.8 MB | 22.3 MB |
| The same in three columns: headers, text, structure (**chosen**) | 33.8 MB | 20.5 MB |
| Columns, chunks of 1 MB | | 19.7 MB |
| Columns, Zstandard level 7 instead of 3 | | 19.9 MB, at 3.5 times the CPU |

The three changes of the second row were measured only together. Encoding and decoding a record took
0.5 to 1.1 µs before and after, within the noise of a busy machine. Columns also cut a new manual's
join from 10.6 to 9.5 MB. Larger chunks were left out, as 16 of them are in flight on a 150 MB process.

## Why it was still twice a new manual

Of the 20.5 MB, text is 8.0 and structure 11.8. Zstandard gains little on the structure, because it is
mostly counters of ids, in keys, placements and child lists, and each is about 23 random bits. A new
manual spends almost no ids. This state seemed bounded by the live content, at about twice the size of an
import. A [longer history](join-size-bound.md#what-belongs-to-this-design) disproved that.

Dropping it means rewriting keys and entries as initial content. That is safe only when no concurrent
edit can still arrive, which needs every member's agreement; a laptop that never returns would prevent
it, and one that returns would be refused. It was not built. A base for the entry's own id, and
timestamps relative to each other, might give another 5 to 10%; that is an estimate.

## A third of the live records were deleted nodes

The next run sent 29.3 MB after 10,000,000 edits. The guess was that the records had grown. But counting them
gave 581,000 at about 8,000,000 edits and 755,000 at the end, for 380,000 visible nodes. A deleted child of a
retained node stayed in its parent's list, and so in the live tier, and nobody restores or empties a retained
section in this workload. Everything that was moved into one and deleted later stayed for good.

Such a child is now unlisted if its own markers delete its whole subtree, as under a live parent. That leaves
34,000 pinned nodes. On the old data, in 1 MB chunks of the old format, leaving all pinned records out gave
21.1 MB, so this change alone is worth about 8 MB.

## Transcoding for the transfer

The stored record has to be fast, so the transfer got its own format. `NodeTranscoder` walks the stored bytes
and sends each field to a column, in either direction, without building a node. A number is a symbol for its
magnitude, which Zstandard's Huffman stage codes, and raw bits. An id is a distance from a predicted or a
recent one. Chunks hold 1 MB, since each has a code table for each of about 55 columns.

| Change, by itself | Data | Before | After |
| --- | --- | --- | --- |
| Structure by field, 512 KB chunks | about 1,500,000 edits | 5.0 MB | 3.3 MB |
| Words by rank in a sampled dictionary | the text of the same | 8.2 MB | 5.3 MB |
| The same on real manuals | 2 MB of prose | 613 KB | 547 to 562 KB |
| Timestamps in milliseconds, from that of a nearby id | 10,000,000 edits | 0.90 MB | 0.53 MB |
| A cache of 4,096 parents and key prefixes (dropped) | 10,000,000 edits | | 0.11 MB less |
| A sample of 5 MB instead of 3, without long numbers (dropped) | 5,700,000 edits | | 0.05 MB less |
| Zstandard level 9 on 4 MB blocks instead of the dictionary (dropped) | the text above | 8.2 MB | 7.1 MB, at 15 MB/s |

The generated text has a Zipf vocabulary and no repeated phrases, which flatters the dictionary: real prose
gains 10%, not 35%. The dictionary also cut a new manual's join from 9.7 to 5.6 MB, so the factor between the
two is no better than it was.

## Later changes

The sizes are those of the live part, before and after each change alone.

| Change | Data | Before | After |
| --- | --- | --- | --- |
| A word change shares the id of a typed character, so that successive edits extend one run | 40,000 nodes, 1,000,000 edits in one process | 1.286 MB | 1.267 MB |
| No offset for a word change that follows the previous one | the same | 1.267 MB | 1.252 MB |
| A far id as one symbol, and a repeated timestamp as none | 400,000 nodes, 10,000,000 edits in one process | 12.92 MB | 12.73 MB |
| Earlier fields select a field's column, and the last near child predicts the next child | 10,000,000 edits on real peers | 14.71 MB | 14.32 MB |
| Zstandard with the smallest hash table and the longest minimum match, except for text | the same | 14.32 MB | 14.16 MB |
| The ids in a key are predicted from earlier keys of its family in the chunk | the same | 14.16 MB | 13.99 MB |
| Without the contexts of child ids and of run counts, offsets and lengths: 19 fewer columns | the same | 13.99 MB | 14.00 MB |

The workload types whole words, so the first two rows understate the gain for single keystrokes. The last four
together took a new import from 5.99 to 5.94 MB. They left encoding at 0.7 s of CPU time, and decoding went from
0.46 to 0.50 s.

The structure's symbols now take 3.78 MB, against an order-0 entropy of 3.45 MB without code tables, and its raw
bits 3.86 MB. That bounds this choice of columns and predictions. [join-size-bound.md](join-size-bound.md) has the
bound for any coding.
