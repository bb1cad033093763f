# An XML export divided a phrase or quantity in which bold text ended

- **Found by** an independent tester of the editor and exports (a model).
- **Showed as** a repeated id, "50" for a reused "50 Nm", and "20 N.m ±2 N.m".
- **Cause.** Of two crossing marks, `InlineContent` always divided the later one.
- **Fix.** It divides the format.
- **Test.** `RepairedMeaningTest.formatThatEndsIn…`.
