# A replacement split a number at its unit

- **Found by** an independent tester of recent fixes (a model).
- **Showed as** "to 2 N.m 4" after replacing "to 12" by "to 24" at a quantity.
- **Cause.** `RangeReplacement` compared single digits, kept the common 2, and inserted the 4 outside the mark.
- **Fix.** A number is one token. Finer tokens are used only if a mark starts or ends inside a number of the match, as in 10⁶.
- **Test.** `ReplacementTest.markCoversTheWholeNewNumber`.
