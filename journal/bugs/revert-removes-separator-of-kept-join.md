# A revert removed the space of a join that it left in place

- **Found by** an independent tester of the core (a model).
- **Showed as** "Pump 250 Nm" for "Pump 2" and "50 Nm", after a join and its space were undone, redone and reverted.
- **Cause.** The redo is another join, which the revert skips. It had removed the space before it found that out.
- **Fix.** If a join stays and its words would touch, `TextReverter` repeats the keystrokes at that point.
- **Test.** `RevertTest.keepsTheSeparatorOfAJoinThatStays`.
