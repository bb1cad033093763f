# The approval difference named the wrong step as moved

- **Found by:** an independent tester (a model).
- **Symptom:** A step that moved up was reported as another, and an edited step showed no move. A moved row had two equal descriptions.
- **Cause:** The line after each descent of the former indexes was flagged, and only equal texts expressed a move.
- **Fix:** The unmoved lines are the heaviest subsequence in order, where a line with a move edit weighs least. A moved line has `movedAfter`.
- **Test:** `ApprovalDecisionsApiTest.differenceNamesEachMovedStepAndItsMover`.
