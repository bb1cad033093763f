# A join could not be reverted once its separation had been reverted

- **Found by:** an independent tester (a model).
- **Cause:** The revert of a separation is a new join, whose marker the revert of the first did not count as its own.
- **Fix:** As for a repeated deletion, it counts the join by which the device that has separated the paragraph joins it to the same text again.
- **Tests:** `PartialUndoTest.joinIsRevertedAfterItsSeparationIs`, and the scenario `merge/revert_of_join_is_skipped_after_separation`.
  `RevertTest.keepsTheSeparatorOfAJoinThatStays` needs a join that stays, so another device now repeats it there.
