# The costs of a contended paragraph

Fault runs on 150 and 1,000 peers did not recover after their load. A study (by a model) repeated that with 32 peers on 6 cores, and found
four feedback loops: hashes that queue without bound, merges that are cubic in their authors, merges on the event loop, and abandoned reads.

All times here are single runs on a machine with 32 cores and a load average of 40 to 140, mostly in a new process. They vary by a factor of 2.

## Each change by itself

| Change | Case | Before | After |
| --- | --- | --- | --- |
| Two passes for the words beside breaks; a hash before comparing two branches | One merge, 8 lines of each author | 31 s for 100 authors | 0.3 s for 152, 0.8 s for 400 |
| Index the cells, changes and mark entries of a hunk | One merge, 80 edits with marks of each author | 8.6 s for 38 authors, 48 s for 76 | 0.5 s for 38, 19 s for 152 |
| Drop the parts of marks that cover no cell of the branch | The same, 152 authors | 19 s | 8.6 s |
| Find equal parts by hash, among the adjacent marks | The same | 8.5 s | 4.1 s |
| List the cells of each head once | One merge, 30 edits of each of 512 authors | 16 s | 2.4 s |
| A snapshot keeps joined members | 1,000 splits and joins: memory area; export | 10.3; 10.2 CPU s | 1.0; 1.1 |
| The same for the views that wrap it | The same: search | 11.7 CPU s | 2.7 |
| One search of the conflict index covers all members, with both | 1,600 splits and joins of two authors: conflicts | over 42 CPU s | 0.5 |
| Replay a text once for all its unread changes | 1,000 splits and joins | over 52 CPU s | 6.6, before joined nodes shared a result |
| Replay a side from a prefix, without stored merges | 2,695 sides of a manual that 150 peers wrote | 66 CPU s | 5.0 |
| Drop the edits without a step on the text | The same | 5.0 | 3.7 |
| The first of these two | That manual's export with whole sides; the plain one takes 12.5 | 88 CPU s | 14.4 |
| Skip marks where no edit has added one, with the same | 498 sides after 6,144 edits | 52 CPU s | 0.8 |
| Derive only the versions of a page | That paragraph's history, 1,000 versions | 24 CPU s | 10.4 |
| End a page at about 2 s of merges | The history of the 2,695 sides | 94 CPU s for 1,000 versions | 7.6 for a shorter page |

With all changes, 32 peers on 6 cores converged 41 s after 11,374 edits of one paragraph, with 6.2 CPU seconds each (one run). Before the hash waited for a
catch-up and records were shared, one run missed the limit of 10 CPU seconds after 16,992 edits. The busy machine set the number of edits, so the runs are not alike.

No text changes. Two builds gave the same edits, states, conflicts, sides and versions for seeded histories of each `ContendedHistory.Shape`, and the same
edits and views for the workloads of the intention checker. The sides, exports and whole history pages in the table had the bytes of 0.4.0.

**Wrong guesses.** The study named the test for a mark's version as the cost of marks. Behind it was a second cubic cost, the erasure of the marks on parts of
numbers. Deriving only a page's versions gained nothing on the large manual, because the default page has 1,000 of them. A first cache of members helped two
listings of five: the others read through a second view. A conflict list of 3 s after a restart seemed to settle the 42 s after 1,600 splits and joins, but that cost was in the
*update* of the index, which searched the whole text for each changed member.

## Merges off the event loop

| Option | Verdict |
| --- | --- |
| Estimate a merge from its record | Not built. A long paragraph with two heads is large and cheap, and marks are small and costly. |
| End a merge at a deadline | Not built. Events would depend on the speed of the computer, and so would tests. |
| Build such a save on a fork | Not built. A fork has no revisions, takes a site of its own, which is one more head, and waits for bulk merges. |
| Count the work, roll back, merge on a worker, and start again | Chosen. The result of the worker is valid while each node that it has read has the same entry ids and runs. |

Only a committed state shares a merge, because a rollback gives its ids to other content. A text that changes during three merges in a row is merged on the
event loop, so that its authors can still save. That, a splice against an old revision, and storing the merge are what can still delay another save.

A count of allocations would have missed the cubic scans, which allocate nothing. `WorkCounter` therefore also counts calls, in a second copy of the classes.

## What remains

- A merge tests each pair of a head and a change, and erasing marks on parts of numbers is still branches × marks × changes.
- Each joined node shows the text of all that are joined to it, so a listing of a chain is quadratic, at about 1 s for 1,000 members.
- A page of the edit list replays its text twice for each edit: 9 CPU s after 1,000 splits and joins. A revert to a version derives all versions.
- A bulk merge still encodes a contended record twice, and each step copies the array of entries. In a recovery of 32 peers, encoding was about 20% of the samples
  in Java, and the collector took 2 of the 10 CPU seconds. Decoding was 15%, so forks and snapshots now share the entries of a large record (`DecodedRecords`).
  The test for pictures, once a second, no longer encodes it. Neither gain was measured by itself.

## The record is still quadratic

[A later change](contended-record.md) made it linear in another way, and replaced `DecodedRecords`.

Each concurrent author stores the merge that they saw. An experiment wrote each distinct side and merged tombstone of a record once, and the others as
ranges of references. It changed no entry, and passed a round trip through the record and its columns.

| Authors, 2 concurrent rounds of 5 edits | Record | With references | All edits |
| --- | --- | --- | --- |
| 30 | 147 KB | 28 KB | 347 KB |
| 120 | 2,642 KB | 564 KB | 5,776 KB |
| 120, 6 rounds of 1 edit, lagging | 746 KB | 333 KB | 3,068 KB |

That is smaller, but grows as fast, so it was not kept. Of the 564 KB, 346 were sides, 156 were 7,189 gaps, 41 the contexts of the heads and 11 the merged
tombstones. The sides probably differ because each author's next keys are added to every hidden side; the gaps repeat because each author prunes the same tombstones.

A linear record needs three changes of the entries, which would also shrink the edits:

1. A side's content is an entry whose id derives from that content, so concurrent copies are one. Text that is typed beside a conflict belongs to its range, and not to each side.
2. A stored merge names the heads that it merged, instead of listing the tombstones and sides that follow from them.
3. A gap's id derives from its range and context in the same way.

The contexts of the heads would remain, at about 3 bytes for each pair of concurrent authors.
