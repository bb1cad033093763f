# Joins that are overridden and resumed

| Fault | Cause | Change |
| --- | --- | --- |
| Java and the model differed. | `isUncontendedJoin` accepted an ended join that is in effect again, so the model fused words that their author saw apart. | `isResumedJoin` excludes it until a text edit records it. That narrows `uncontended_join_shows_as_typed`; Java is unchanged. |
| An undone join passed a concurrent first substep. | A first key could precede a joined child. | `ChildKeys.skipJoinedChildren` is restored. |
| A delayed join gave "12 88". | `JoinJunction` took each tombstone for the original copy. | It tracks each copy and its seen removals. |
| `traced_characters` 12008614 fused two words. | An undone move reorders the texts of one target, and no head records that order. | After an undo that a joiner missed, no version has them adjacent. |
| A separated paragraph missed an attribute. | Scopes followed only splits. | A separation acknowledges the scopes that its author saw; see below. |

## A resumed join is a concurrent change

The merge put a space between the texts of a resumed join, silently, which divided a word that the join had formed ("12 5"). Where the two texts may form a word, the resumption is now a change
that only the heads with that join in effect have seen. If there is no such head, the text at the start of its last period stands in for one, and ranks last. The ordinary rules then list both versions.
That fixed `traced_characters` 8010316 and the [reverted choice](bugs/reverted-choice-adds-space.md).
Rejected on paper: fusing the texts only if their sentence is unchanged. Any other edit of that sentence would still have given a silent space.

A separation now also acknowledges the attribute changes that its author saw, so an unseen one is a `concurrent_split`. An earlier attempt without that record listed sequential edits too.
