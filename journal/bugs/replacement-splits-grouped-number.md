# A replacement split a grouped number

- **Found by** an independent tester of recent fixes (a model).
- **Showed as** "500" in each reuse after "to 500" was replaced by "to 1 500". "1 1/2" failed likewise.
- **Cause.** `RangeReplacement` compared each digit group as a token, so "1 " was inserted before the mark.
- **Fix.** A grouped number or a mixed fraction is one token, unless a mark starts or ends inside it.
- **Test.** `ReplacementTest.markCoversTheWholeNewNumber`.
- **Cost.** Two numbers with the form of one grouped number, as in "2 500 ml cans", count as one.
- **Second cause.** "10-20" with marked bounds made every number of the range divisible, so a new sign of another value stayed outside
  its mark. `NumberTokens` now decides for each number (`marksNewSignBeforeRangeWithMarkedBounds`).
