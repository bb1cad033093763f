# An overtyped typo leaves digits outside their value

- **Found by** an independent tester of recent fixes (a model).
- **Shows as** "1250" on the page but "50" in each reuse, after typing 1q before a reused 50, selecting q and typing 2.
- **Cause.** `replaceWithinValue` restores `beforeExclusion` only if `text` is empty.
- **Open.** No fix was attempted.
- **Test.** `imported-markup.spec.ts`, "a digit before a reused value joins it after a typo is overtyped", expected to fail.
