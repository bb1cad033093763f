# The cost of an edit under legal but extreme traffic

## Problem

Twelve peers that made hundreds of edits a second in a dozen paragraphs had saves of over a minute, and each move of a row read its whole table.
The target is 100 ms for the slowest small save at 1,000 requests a second. It is met for neither workload in the runs below, which had no quiet machine.

## Method

- `keel.benchmarks.core.ContentionBenchmark` runs peers in one thread on a simulated clock, with a given delay. `ShapeBenchmark` repeats about 150 pairs of
  a shape and an operation, on one peer, live on two, or offline on two. Both print the thread's CPU time and a digest of all edits and event counts.
- `keel-bench` has the mixes `hot_paragraphs`, `table_rows` and `overwrites`.

The 32 cores had a load of 35 to 130 throughout, so a peer's event loop often got a third of a core. CPU times are inflated, and wall times are upper bounds.
Old and new ran at the same time, three times each, unless a figure is called a single run. Short runs include compilation.

## Tables

A row's columns depend on the spans above it, and through the rule for complete rows on the widest row above it.

| Option | Result |
| --- | --- |
| Use `TableSlicer`, as the table commands do | Rejected. It lists all rows, and assumes that no span passes a complete row; a wrong pin would move a value to another column. |
| Cache the decoded rows | Not built. The layout stays linear. |
| Store the highest `morerows` in the table | Not built. Concurrent edits would make it wrong. |
| **A summary in memory, and a window that proves its own layout** | Chosen. |

`TableSummaries` keeps upper bounds for the long tables that a peer has edited, and updates them from the nodes that each commit and rollback touches.
The first edit of a table, and the first after a bulk merge, reads it once. Without spans the window is one row. With spans it has about 200 rows, and grows until no span from above can reach it.
A complete row inside a span, or spans in a retained table, still cause a read of the whole table.

| `ShapeBenchmark alone`, 10,000 rows; ms a save | before | after |
| --- | --- | --- |
| move a row | 47 to 58 | 0.82 to 0.83; 0.18 after 2,600 live edits (single run) |
| move a row of a CALS table, which needs no pins | 1.1 to 1.2 | 0.21 to 0.39 |
| delete a cell, and undo that | 31 to 33 | 0.24 to 0.26 |
| move a row, with a span in every fourth | 109 to 128 | 6.4 to 7.0 |

The CALS gain is from a child list that is no longer copied, and the undo's from knowing that the table has no copies. The digests of 120 moves, inserts and deletions are unchanged;
moves among spans are covered by `TableWindowTest` instead. Four peers with `table_rows` at 1,000 edits a second had a save p50 of 4 ms, a p99 of 35 ms and a maximum of 198 ms (single run).

## Contended paragraphs

The collapse is a feedback loop. A save that follows a remote edit merges the text and stores the result. The next merge reads every stored merge that some head has not seen,
so its cost grows with the delay: about 3 ms at 100 ms, and over 20 ms at 1 s. Events repeated the merge for each remote edit, which filled the event loop and raised the delay.
Then saves filled it, remote edits got 1 ms between batches of saves, and the delay grew without bound.

| Change, in the order made | What it gained (single runs) |
| --- | --- |
| A Bloom filter skips settled tombstones, and gaps are in an interval tree | merge at a delay of 2 s: 21 to 14 ms; equal digest |
| A merge reads only the sides whose winner is disputed; cleanup runs on one edit in up to 32 | save with 1,800 entries of sides: 3.6 to 1.3 ms, and no longer growing. Not measured separately |
| The shown author of a conflict is found with a set | listing 1,500 sides: 109 to 17 ms |
| No gap is searched for a copy that is newer than all gaps | merge at a delay of 1 s: 19 to 15 ms; equal digest |
| One site prunes first, so that twelve no longer write the same gaps | save at a delay of 1 s: 13 to 6 ms; 11 to 7 KB an edit |
| Events that merge a text are timed, and get a fifth of the loop; a delayed round of merging may take half its delay | `hot_paragraphs` at 500 edits a second ends, where it did not within 110 s. Not measured separately |

The amortized cleanup and the pruning order change when an edit prunes and archives, but no merge rule.

| `ContentionBenchmark`, last tenth; ms for the merge and the save | before | after |
| --- | --- | --- |
| `words 4 1 42 100 5000` | 4.9 to 7.1 | 2.7 to 3.0 |
| `numbers 12 1 42 1000 700` | 37 to 53 | 14 to 16 |

| Twelve real peers, single runs | before | after |
| --- | --- | --- |
| `hot_paragraphs`, 500 edits a second | 40 s of load not saved after 150 s | slowest save 1.9 and 3.7 s, visibility p99 16 and 22 s, at loads of 65 and 72 |
| the same at 200 | not run | save p50 37 ms, slowest 1.4 s, visibility p99 1.9 s, at a load of 115 |
| one paragraph, 5 keys a second each for 2 minutes | equal after 13 to 18 s; 62 to 70 CPU seconds a peer (an earlier run on six cores) | equal after 0.13 s; 36 CPU seconds; slowest save 1.5 s |

### What failed

- **Estimating the cost of an event from entry counts.** A merge of a short text has a large fixed cost, and a cold JVM a larger one: events still took 60% of the loop.
  Timing all events would suspend those of plain edits on a slow computer, so only merges are timed.
- **Removing duplicate gaps without a rewrite.** The count stayed at about 3,300. Gaps are separated by the tombstones that are kept, not duplicated.
- **Holding remote edits back while saves are slow** was considered and not built. It would trade visibility for saves, and a paused stream falls back to downloads.

## Joins and marks

The join index is kept on its node, a text's members are cached for one state, and three quadratic loops are gone. The digests are unchanged.

| `ShapeBenchmark alone`, edits 121 to 240; ms a save | before | after |
| --- | --- | --- |
| split a paragraph and join it again | 11 to 13 | 4.3 to 4.5 |
| join a paragraph and undo that | 12 to 15 | 1.3 to 1.4 |
| join the next paragraph to the first | 39 to 45, at edit 130 | 5.4 to 6.8 |
| a key among 2,000 marks | 1.7 to 2.5 | 1.3 to 1.4 |

Keeping derived texts between the steps of one edit, with a version that each step increments, gained 0 to 20% and was not kept.

## Backlogs that overwrite the same nodes

A heal of about 10 s had been reported for 20,000 against 60,000 such edits, without its workload. `overwrites` did not reproduce it. On three chapters it healed in 1.0 s before these changes,
and on thirty in 2.0 s after them, with a peak of 370 MB (two peers, single runs). In one process, no offline case took more than 0.2 s to merge.

## What remains

- A save in a contended paragraph still merges it, and reads all its tombstones. The edit that prunes takes up to 140 ms, as each step copies the entry array.
- Sides with different bounds are never combined, so such a paragraph gains an entry for about every third edit. Its page has all sides, about 1 MB after two minutes, and is built on the event loop.
- An edit is linear in the joins of its text, at about 25 µs each, and in the marks of its text family.
- Deleting or restoring 10,000 nodes takes 30 to 45 ms, of which the event is 60%.
- After a row has left its span, the conflicts of that span read the rows between the two: 20 ms for each such span in a table of 10,000 rows, also for a page.
- A row move in a retained table lists the visible rows.
