# Comparison omits a move past split-off content

Found by an independent tester of the editor (a model). A comparison listed only the split if a step was moved between
the halves of a split step, or if its section was split between it and the steps that it had passed.

**Cause.** Order was compared only among the children that one parent has in both states. Joins had the same fault.

**Fix.** `ChildOrder` includes the children of split-off sections, and gives split or joined text the index of the
node that has it in the other state. A first attempt looked for a section's parts in its own changes, which omit them.

**Cost.** One more node comparison for each child that a changed list has in only one state. Not measured.

**Tests.** `ComparisonTest.listsAMovePastSplitOffContentUnlessItIsReverted` and `listsAMoveFromBetweenJoinedParagraphs`.
