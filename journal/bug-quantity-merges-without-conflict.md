# A number and its neighbour merged without a conflict

- **Found by** an independent tester of merges (a model).
- **Showed as** "min. 60" from "min. 50" and "max. 60", and likewise for "above 1 500" and "1 500.5 kg".
- **Cause.** Each full stop ended a sentence, an unchanged first group ended the range, and a group with decimals was no group.
- **Fix.** `Words` knows the abbreviations that precede a number, and `HunkFinder` carries a range over unchanged leading groups. Releases
  of format 2 keep their rule.
- **Test.** `ColleagueTextTest.changesOfOneQuantityConflict`.
