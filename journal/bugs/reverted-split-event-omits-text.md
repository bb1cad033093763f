# The event of a reverted split omitted text

- **Found by** an independent tester of histories (a model).
- **Showed as** "Open " in a client that applied events, where the peer had "Open tank three slowly".
- **Cause.** A side that the merge adds had the id of the removed boundary, so `TextMembers` took the boundary as present.
- **Fix.** It compares boundaries only with boundaries.
- **Test.** `ColleagueTextTest.eventOfRevertedSplitHasTheTextThatReturns`.
