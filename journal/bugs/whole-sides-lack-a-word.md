# A word of a contended paragraph was in no readable side

**Found by** the fault checker on 150 peers: one of 63,864 checks of P1 failed. The export with `wholeSides=true` lacked an acknowledged token,
and 56 of that paragraph's 2,301 sides stayed `[…]`. The edit was in the history, but no reader could get its word.

**Causes.**

1. Two authors or merges had removed one word, and only one of the tombstones was pruned. A head counts as having seen a gap's removals only if it has
   seen the gap's whole context. A head that had seen just that word's removal therefore got the word back from the other tombstone, beside the `[…]`.
   The replay of its version lacked that word, did not match the side, and gave up.
2. If the original of an archived side could not be completed, the reader got the bare `[…]`, not the original with all that its author had typed.

**Fix.** Under rules 5, a version with a gap lacks every character that the gap covers (`FamilyVersions.addPrunedRemovals`). Such a version is never shown.
`SideHistory` returns all known text of an incomplete side, which also recovers the words of sides that were stored before.

Completing such an older side from the replay, without its extra words, was rejected: a merge may have dropped another side because this one had them.

**Tests.** `TextPruningTest.sideLacksAWordWhoseRemovalItsAuthorMayHaveSeen` and `archivedSideThatCannotBeReplayedKeepsWhatItsAuthorTyped`, and the
invariant in `LaggingAuthorsTest`. In a simulation of 60 authors who lag by up to 300 edits, 52 of 3,727 sides were unreadable and 6 tokens missing; now none are.
