# Content that arrives under a concurrent hull mark

## Problem

A hull mark applies to a whole subtree, and to all text that is joined to a paragraph. The invariant: the hulls of a text change only if someone who saw that text marks or moves it, or a conflict is listed.

The first design had three rules: for positioned nodes, for joins, and for typed words. The last ran on the marked node and searched at most 32 nodes.
Each independent tester (a model) found [further silent cases](bugs/typed-words-miss-hull-conflict.md), and the intention checker had no typing under marks.

## One rule

An *arrival* is content that an edit has put where it is: a node, a join, or the words of one site. A *record* says under which conditions an author saw something:

| Record | Written by | Covers |
| --- | --- | --- |
| Typing | The first key or restored word of a site in a text, under a path with other conditions or changes | That site's later characters |
| Arrival | An insert, or a move between equal paths | The node's position |
| Change | A mark, a dismissal, a restore, and a move or join between different paths | The highest ids in the subtree |
| Unreviewed | A split or join that has to write a change over an open conflict | Nothing; it keeps the conflict open |

The *witnesses* of an arrival are its own record and the changes on its path that saw it there. It is a conflict if its latest witnesses saw other conditions than the present ones,
and either the path has a change that no witness has seen, or none of them has seen it under its present ancestors (`Witnesses`). It is listed on the node that shows the content, and once for a subtree that arrived whole.

Where no condition is near, an edit writes nothing. Earlier releases wrote no records, so their states get no new conflict.
Only `condition` and `product` count: with every attribute, each change of a chapter's `role` would conflict with all concurrent edits in it.

## Options

Only the chosen ones were built.

| Question | Option | Objection |
| --- | --- | --- |
| Who lists it? | The marked node, as one conflict | Each key in a marked chapter repeats its search, and each read of its heading walks it. |
| | The node with the content | Chosen. One mark can give many conflicts, and marking again closes them all. |
| Had the typist seen the mark? | One acknowledgement for each site on the marked node | A busy chapter's record grows with each run of Keel on each computer. |
| | The context of the text head | The next key replaces that head, and closes the conflict. |
| | A record in the text | Chosen. Unused ones are pruned. |
| How does the index find it? | Each search records its ancestors | A plain paragraph has no search, and a manual without hulls would pay too. |
| | A walk of the subtree after any change of a node under a mark | The first design. A section's move walked its chapter. |
| | A node with a record reads one narrow aspect of its ancestors; a walk after a change of that aspect finds the others | Chosen. |

## What the checker found

The workload `typed_conditions` is new. In both workloads a word now counts as seen only by an edit that wrote, marked or moved it, and a conflict of conditions excuses it only while it is open.

| First version | Histories | Correction |
| --- | --- | --- |
| A change was a witness of all that its context covered. A context also covers content that was elsewhere at the time. | 2 of 12,000 | Each node between the two must have been inside too. |
| A change that had seen content at another position inside its subtree excused the lower marks of the new one. | 5 of 20,000 | It excuses only marks at its own depth or above. |
| The split of a joined text, or the undo of a split, closed a conflict. | 12 of 20,000 | The unreviewed record. |
| A mark of the paragraph itself hid that it had been moved from under the mark of its words. | 2 of 50,000 | Records also have the conditions of the ancestors alone. |
| A mark counted as having seen a split that its author saw undone, and that a concurrent edit kept or redid. | 3 of 80,000 | Its scope covers the undo. |
| A dismissal was a fingerprint, which a split or an erased word changes. | by reading | A dismissal is a change record. |
| Two changes on one path were never compared. | by a tester | A change is [an arrival too](bugs/disjoint-marks-omit-text.md). |
| A move out of a concurrently marked section took words from the mark that the mover had not seen. | 3 of 3,000 | A moved node [reads its former ancestors](bugs/move-leaves-concurrent-hull-mark.md). |
| A change of a first part covered the words that a concurrent undo of the split returned. | 1 of 20,000 | It is no witness of that text. |
| The revert of a mark removed its redo, whose author had undone a split. | 1 of 20,000 | Such a change is an arrival. |

## Cost

`ConditionBenchmark`: 400,000 nodes in 20 chapters, and 20,000 offline edits, nearly each in another paragraph. CPU time before and after, as the median of three alternating runs on a shared machine.

| Chapters marked | Save | Bytes per edit | Merge | First listing | Listing after the heal | After a section's move | Conflicts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| None | 143, 139 µs | 73, 73 | 319, 304 ms | 277, 245 ms | 311, 270 ms | 2, 2 ms | 0, 0 |
| All, earlier | 146, 147 µs | 91, 103 | 396, 390 ms | 314, 942 ms | 405, 1,018 ms | 21, 3 ms | 0, 0 |
| One, concurrently | 139, 168 µs | 73, 73 | 302, 319 ms | 249, 263 ms | 380, 458 ms | 55, 5 ms | 104, 916 |
| All, earlier and concurrently | 163, 147 µs | 91, 103 | 371, 377 ms | 289, 1,034 ms | 808, 1,714 ms | 34, 6 ms | 1,958, 17,646 |

Marking a chapter takes about 28 ms, as before. The first listing walks each marked subtree once. The further conflicts are the paragraphs with typed words, which were silent.

In 10,000 histories of `typed_conditions`, 374 of 4,546 conflicts of conditions were not needed by the checker's rules, and 520 of 1,812 in `conditions`.
In a sample, most were a join against a mark of the joined paragraph, whose mark is lost, and a deletion with its undo, or a move out and back, against a mark.
The state does not say whether the marker had seen that content.

## An undo is no review

An edit that closes a conflict inserts a record for it and removes that again, so only its steps and its inverses have it. Its undo or revert writes an unreviewed record, or a typing record for restored words.
That has the conditions that the witnesses saw, so the undo of the mark itself still closes the conflict. An undo that would close another conflict writes such a record too, unless it has removed the cause.

| Option | Objection |
| --- | --- |
| The undo restores the records that its edit replaced | It must witness what was written since, and a context cannot omit the older content. |
| An undo writes no witness | A single user who deletes a step, marks its section and undoes the deletion would get a conflict. |
| Only the local inverses name the conflicts | A revert derives its inverses from the steps. |
| The steps name them | Chosen. Only a conflict that was open is reopened, so a single user gets none. |

An edit that writes a change, or deletes under a mark, walks the subtree for open conflicts. In `ConditionBenchmark 20 20`, a further mark of a chapter of 20,000 nodes takes 22 ms of CPU time, in place of 3.
A save takes 160 µs (153 before) and the listing after the heal 1.5 s (1.4); without marks 145 µs (152) and 0.28 s (0.31). These are medians of three alternating runs on a shared machine.

## Left

- [A queued key](bugs/queued-key-takes-later-mark.md) counts as typed under the marks that its peer has when it is saved.
- One author joins a paragraph, and then marks its section or redoes a mark of its host, while another splits it. The part has its own marks, under the section's, with no conflict (seeds 210386 and 224050).
  The scope of a redo covers no later join, and a change of a section does not say which of its paragraphs were joined.
- The undo of a move into a concurrently marked section takes words from the mark that its author had not seen (seed 309211). It withdraws the placement from which `Departures` would read.
- An undo reopens no conflict in a part that is split off concurrently (seed 302221), since its record is on the first part.
- A move out of a section that is also deleted, or put under another parent, [misses the mark of its chapter](bugs/departure-from-hull-mark-is-missed.md).
- The undo of a move out of a concurrently marked section leaves its conflict open. Closing it hid a mark that the node had got meanwhile (seed 105538).
- A deletion with its undo in a concurrently marked section is a needless conflict (`ConditionReviewTest`). The state does not say whether the marker saw the node before its deletion, or after it.

## A step that leaves a reused range

See [that bug](bugs/step-leaves-parent-of-reused-range.md).
