# A number and its neighbour merged without a conflict

- **Found by** an independent tester of merges (a model).
- **Showed as** "min. 60" from "min. 50" and "max. 60", and likewise for "above 1 500" and "1 500.5 kg".
- **Cause.** Each full stop ended a sentence, an unchanged first group ended the range, and a group with decimals was no group.
- **Fix.** `Words` knows the abbreviations that precede a number, and `HunkFinder` carries a range over unchanged leading groups. Releases
  of format 2 keep their rule.
- **Test.** `ColleagueTextTest.changesOfOneQuantityConflict`.

## Tolerances, fractions and ranges

- **Found by** an independent tester of the fixes (a model).
- **Symptom.** "55 ± 4 Nm" and "50 ± 4 lbf" merged to "55 ± 4 lbf", and "3 1/2 in" became "2 1/2 ft". Undos and choices formed such values too.
- **Cause.** Only groups of three digits continued a number, and `InsertionMerger` compared only adjacent words.
- **Fix.** `Words.formsQuantity` also knows operators, fractions, tolerances and qualifiers.
- **Tests.** `QuantityMergeTest.partsOfOneNumberAreNeverCombined` and `insertionsIntoOneQuantityConflict`.
- **Cost.** Changes of the two ends of a range, or of a value and its tolerance, conflict.
- **Failed attempt.** One conflict across "to", "x" or a unit contradicts the proved rule, in which an unchanged word with a letter separates
  two changes. `LeanDifferentialTest` showed that, so `HunkFinder` stops at such a word. The `…AroundAWordIsNeverCombined` tests failed until [the sentence rule](../sentence-rule.md) replaced these patterns.
