# A replacement of a word and a quantity drops the unit

- **Found by** an independent tester of recent fixes (a model).
- **Shows as** "60" after "about 50" is replaced by "60" in "about 50 N.m", where the unit is markup.
- **Cause.** No token is common, so `RangeReplacement.planSplice` uses the marks of the first old character, which has none.
- **Open.** No fix was attempted.
- **Test.** `ReplacementTest.keepsValueMarkWhenPrecedingWordIsRemoved`, expected to fail.
