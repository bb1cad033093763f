# A revert of two concurrent edits reverted neither

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** 50 to 70 and 50 to 90 left 90. A join or split that raced with a deletion stayed, the join without a report.
- **Cause:** Inverses are recorded along one linear replay, so each found its content changed by the other edit.
- **Fix:** `ConcurrentSplices` returns a text to what it showed before, if all its edits since are reverted. A deletion that the
  replay puts before a split or join is withdrawn first. A join that stays is listed as skipped.
- **Test:** `RevertTest.revertsConcurrentEditsInEitherStoredOrder` and `keepsWorkThatFollowsConcurrentEdits`.
- **Cost and remainder:** Concurrent splices are still skipped, and listed, if the text has later work that is not reverted, if its paragraph breaks have changed since, or if it was ever joined to another paragraph
  (`revertsConcurrentEditsOfJoinedParagraphs` is expected to fail).
