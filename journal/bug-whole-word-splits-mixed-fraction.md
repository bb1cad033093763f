# Whole words changed part of a number with a dash

- **Found by** an independent tester of the operator's tools (a model).
- **Showed as** "1-13 mm" for "1-1/2 in", and "–68 °F" for "–20 °C".
- **Cause.** Only a space connected a mixed fraction, and only a hyphen or minus was a sign.
- **Fix.** Any dash does both. A dash between two whole numbers is still a range.
- **Test.** `ReplacementTest.wholeWordsExcludePartsOfNumbersWithADash`.
- **Cost.** A range that ends in a fraction, such as 1/4–1/2, counts as one number.
