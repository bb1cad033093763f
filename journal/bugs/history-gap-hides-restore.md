# With a history gap, the unread changes omitted a restore

- **Found by** a developer (a model), with more seeds of `ReviewPropertiesTest`.
- **Showed as** a node that was listed as moved and renamed, but not as restored.
- **Cause.** `PastTree` checked the node and its ancestors for entries that the gap hides, but not the earlier parts of a split from which they inherit.
- **Fix.** It checks those too, so the change is `unknown`.
- **Test.** `ReviewPropertiesTest.historyGapHidesNoRestoreOfAPart`.
