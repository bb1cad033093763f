# Content that arrives under a concurrent hull mark

## Problem

A hull mark applies to a whole subtree, and to all text that is joined to a paragraph. Independent testers (models) found six ways in which a move, join, split or undo
changed the hulls of a text silently. The intention checker had no attributes, so it saw none.

The invariant: the hulls of a text change only if someone who saw that text marks or moves it, or a conflict is listed.

## Design

An edit that changes the conditions of a subtree writes a *change* record on its root, with the highest ids in that subtree. An edit that positions a node under a condition
writes an *arrival* record. Both cover the change records of the ancestors, and have a hash of their conditions. A positioned node is in conflict if an ancestor has a change
that did not see it there, no record on the path has seen both, and the hash differs from the present one. Where no condition is near, an edit writes nothing.
Earlier releases wrote no records, so their states get no new conflict.

Only `condition` and `product` count. With every attribute, each change of a chapter's `role` would conflict with all concurrent inserts in it.

## Options for finding the conflicts

Only the last was built; the others were rejected on paper.

| Option | Objection |
| --- | --- |
| The marked node searches its subtree | Each key in a marked chapter repeats that search, and the hull filter reads the conflicts of a marked ancestor for each reference. |
| Each positioned node reads its ancestors, as a recorded read | Each change of a chapter repeats the searches of all its nodes, also in a manual without hulls. |
| An unrecorded read, and `ConditionCandidates` walks the subtree of a changed node that is under a change record | Chosen. |

## Results and limits

The first version failed 7 of 1,500 histories of the new workload `conditions`. A context has only the highest id of each site, so a record that a marker wrote on the moved node itself
seemed to have seen the move. Later runs found inserted and then joined or split nodes, and the undo of a split whose first part had been joined to another mark.

In a chapter of 21,000 nodes, on a busy machine and in CPU time, marking it took 23 ms and the next listing of conflicts 45 ms. Inserts and moves of steps cost the same with and without the mark.
The listing after a move of one of its 1,000 sections took 45 ms instead of 20 ms, because that changes an entry of the chapter, whose subtree is then walked.

- A row has no `SeenOrder`, so its key tells whether it was positioned.
- The undo of a move or deletion inside a node that is marked concurrently is a needless conflict: the withdrawn position is no longer stored.
- Runs at volume found [more ways in which a split loses a mark](bugs/split-loses-hull-mark-silently.md).

## Typed words

A change record also covers the characters of its subtree. Whether the typist of any other run had seen the mark is the open question.

| Option | Objection |
| --- | --- |
| Add the mark to the context of the text head | The next edit replaces that head, so a key in any part of the paragraph closes the conflict. Not built. |
| The marking edit writes a text head | The same, and reverts and approvals would read a mark as a change of the text. Not built. |
| An arrival record on the paragraph | The undo of a split returns typed text to a node without one. Not built. |
| A *typing record* on the text family, once for each site and hash of conditions | Chosen. Where no condition applies, a key writes none. |

The marked node lists a run that no change record covers, and that was typed under another hash (`TypingConditions`). It searches at most 32 nodes:
to search from the paragraph instead, every edited paragraph would have to be a candidate of the conflict index. So words in a long section still take its mark silently,
which `TypingConditionTest` has as an expected failure.

A seeded test of authors who see each other's edits found three needless conflicts in the first version: typing in a deleted node, marking a deleted node,
and a move between equal marks.

## A step that leaves a reused range

A step that is moved to another parent leaves a `conrefend` range with no note. That was left as it is: the reuse then shows exactly the steps that its source shows
between the two ends, as after a deletion, and the mover saw that source. Printing the step would make the two differ.
