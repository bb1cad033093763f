# A revert restored half of a change across a join

- **Found by** a developer (a model), in 5 of 600,000 seeds of `RevertPropertiesTest`.
- **Showed as** "Nxthen", after a revert of edits by two people, one of which had turned "Nmthen" into "Nxen".
- **Cause.** After an unselected edit, `ConcurrentSplices` must forget all families of the text. The `removeAll` of fastutil's values removed only one.
- **Fix.** It removes all. Those 600,000 seeds pass. A first attempt, which also skipped the steps beside a skipped one in a joined family, made other seeds fail.
- **Test.** `RevertPropertiesTest.spliceAcrossAJoinIsNotRevertedInPart`.
