# Can a merge rule of format 5 change an earlier release?

No such rule was found. A reviewer (a model) read the rules, and compared this build with the jars of 0.4.0.

## Reading

JSON Lines has the nodes, and the values of text, label and attribute conflicts. Slot records, `concurrent_undo` and arrivals under hull marks
add only other kinds of conflict. The typist of a side changes its author, which is not exported. Reused ranges and the order of lifetimes test the format.
The changes of pruning and retractions affect what a new edit writes. Formats 2 and 3 have their own `SupersededBranches`.

## Comparison

0.4.0 wrote 10,845 random histories of 2 to 5 peers: splices, undos, reverts and restarts, and in half of them also splits, joins, marks, attributes, deletions and moves. They had no tables.
Both builds replayed each one, and the visible nodes and value conflicts were compared. None differed under the rules of format 2, of format 3,
or of format 4 with the `ReleasedContent` that 0.4.0 derived.

## A wrong guess

`hasDisputedRestoration` does apply under the rules of format 4, and changes the merged text. It was first limited to format 5, and that was reverted:
a release of format 4 holds its merged texts in its own edit, so it needs no earlier text merge. Other rules of format 5 rely on that too.

## A difference in the draft

Without that content, 22 of 14,845 histories still differed from 0.4.0 with the rule limited. One was traced to an intended change of the merge, and one was not read.
The other 20 agree again if `HunkMarks` compares a mark with the removed cells of every family, as 0.4.0 did. Mostly a side now omits another version's mark,
as intended, but [a mark could be lost](bugs/conflict-across-join-loses-mark.md).
