# Whole words changed part of a number with a dash

- **Found by** an independent tester of the operator's tools (a model).
- **Showed as** "1-13 mm" for "1-1/2 in", and "–68 °F" for "–20 °C".
- **Cause.** Only a space connected a mixed fraction, and only a hyphen or minus was a sign.
- **Fix.** A hyphen or en dash does both, but not in a range.
- **Test.** `ReplacementTest.wholeWordsExcludePartsOfNumbersWithADash`.
- **Regression.** A tester of the fix (a model) found that its first version skipped the 30 of "20°–30°" (`wholeWordsIncludeANumberAfterADashThatSeparates`).
- **Later find:** An independent tester of the fixes (a model) found `0–¾` and `½"-¾"` skipped, and `Min:–5` matched (`wholeWordsTellARangeOfFractionsFromASign`).
