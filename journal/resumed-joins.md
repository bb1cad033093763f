# Joins that are overridden and resumed

| Fault | Cause | Change |
| --- | --- | --- |
| Java and the model differed. | `isUncontendedJoin` accepted an ended join that is in effect again, so the model fused words that their author saw apart. | `isResumedJoin` excludes it until a text edit records it. That narrows `uncontended_join_shows_as_typed`; Java is unchanged. |
| An undone join passed a concurrent first substep. | A first key could precede a joined child. | `ChildKeys.skipJoinedChildren` is restored. |
| A delayed join gave "12 88". | `JoinJunction` took each tombstone for the original copy. | It tracks each copy and its seen removals. |
| `traced_characters` 12008614 fused two words. | An undone move reorders the texts of one target, and no head records that order. | After an undo that a joiner missed, no version has them adjacent. |
| A separated paragraph missed an attribute. | Scopes followed only splits. | Open. Following joins too listed false conflicts: a separation must acknowledge the scopes that its author saw. |

## Open

- `traced_characters` 8010316 gets a space with no conflict. Not tried: listing the version with the break as a side. In 8212907 the space is inside a listed conflict.
- `revertOfAChoiceAddsNoSpace` is not diagnosed.
