# A replacement of a word and a quantity dropped the unit

- **Found by** an independent tester of recent fixes (a model).
- **Showed as** "60" after "about 50" was replaced by "60" in "about 50 N.m", where the unit is markup.
- **Cause.** No token was common, so the new text got the marks of the first old character.
- **Fix.** If at most a space is common, `ReplacementDiff` pairs a marked number with a new number.
- **Test.** `ReplacementTest.keepsValueMarkWhenPrecedingWordIsRemoved`, `markCoversTheWholeNewNumber`.
- **Cost and limits.** Several old numbers pair only with equally many new ones, and a number that changes sides with a word loses
  its mark. The manual then shows the new text without the unit.
