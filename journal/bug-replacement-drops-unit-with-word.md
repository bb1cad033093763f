# A replacement of a word and a quantity dropped the unit

- **Found by** an independent tester of recent fixes and a developer (models).
- **Showed as** "60" after "about 50" was replaced by "60" in "about 50 N.m", where the unit is markup. "4 bolts: 50" by "60: 4
  bolts" put the unit on the 4.
- **Cause.** No token was common, so the new text got the marks of the first old character; or numbers were paired by index.
- **Fix.** If at most a space is common, `ReplacementDiff` pairs a marked number with a new number; a single new number gets the
  marks that all old ones have. If the words and the other numbers only change their order, the remaining number gets the mark.
- **Test.** `ReplacementTest.keepsValueMarkWhenPrecedingWordIsRemoved`, `markCoversTheWholeNewNumber`,
  `marksOfASeriesKeepTheirIndexes`.
- **Why it stays open.** If a count and a quantity become one number, the request does not say which it is: "2 x 50" by "100" can
  mean 100 N.m or 100 pieces. No rule gets both right. The new text is then shown as it was typed, without a unit
  (`productOfACountAndAQuantityKeepsTheUnit`, expected to fail).
