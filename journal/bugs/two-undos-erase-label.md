# Two undos erased a label

- **Found by** an independent tester of merges (a model).
- **Showed as** an empty title and a missing attribute after both authors of a conflict undid their edit concurrently.
- **Cause.** Each undo saw the other's value, and so did not bring the earlier one back.
- **Fix.** It brings it back without a timestamp, so any other value wins over it with no conflict.
- **Test.** `ColleagueTextTest.twoUndosRestoreTheEarlierLabel`.
