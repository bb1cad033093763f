# A replacement of a word and a quantity dropped the unit

- **Found by** an independent tester of recent fixes and a developer (models).
- **Showed as** "60" after "about 50" was replaced by "60" in "about 50 N.m", where the unit is markup. "4 bolts: 50" by "60: 4
  bolts" put the unit on the 4.
- **Cause.** No token was common, so the new text got the marks of the first old character; or numbers were paired by index.
- **Fix.** If at most a space is common, `ReplacementDiff` pairs a marked number with a new number; a single new number gets the
  marks that all old ones have. If the words and the other numbers only change their order, the remaining number gets the mark.
- **Test.** `ReplacementTest.keepsValueMarkWhenPrecedingWordIsRemoved`, `markCoversTheWholeNewNumber`,
  `marksOfASeriesKeepTheirIndexes`.
- **A count and a quantity.** "2 x 50" by "100" first stayed open, as 100 could be a count. But the unit is printed after the match, so
  nobody asked to remove it. A bare number that replaces a product now gets the marks of the only marked factor
  (`productOfACountAndAQuantityKeepsTheUnit`). "3 bolts" and the unchanged count "2" get none. Giving any last number its marks was
  rejected on paper: "5 Nm ¹" by "6" would raise the 6.
