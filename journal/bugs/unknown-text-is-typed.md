# The marker for unknown text was typed into the manual

- **Found by** a developer, and independent testers of merges and of the upgrade (models).
- **Showed as** `[…]` in a paragraph after choosing a side, which one 9 KB deletion and its undo could cause.
- **Cause.** One long tombstone exceeded the limit and was pruned at once, and a resolution typed whatever a side had.
- **Fix.** Beyond 64 characters, 128 count as one. Choosing a side with unknown text is refused, and the conflict stays. The traced
  workloads therefore no longer choose one.
- **Test.** `ColleagueTextTest.sideWithUnknownTextIsNeverTyped` and `largeDeletionAndItsUndoKeepAConcurrentChange`.
- **Cost.** A paragraph can keep several hundred KB of removed text.
- **Open.** If every side has `[…]`, the range is blank. A separate budget for the tombstones of restored copies passed
  `TextPruningTest.numberThatTwoPruningAuthorsChangedShowsOneOfTheirVersions`, but failed it again once its undos were replaced by retyping, and was dropped.
  Any bound on tombstones has such a history.
