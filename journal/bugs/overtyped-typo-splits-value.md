# An overtyped typo left digits outside their value

- **Found by:** an independent tester of recent fixes (a model).
- **Symptom:** "1250" on the page but "50" in each reuse, after typing 1q before a reused 50, selecting q and typing 2.
- **Cause:** `replaceWithinValue` restored `beforeExclusion` only for a pure deletion.
- **Fix:** Such a replacement is that deletion, followed by an insertion.
- **Test:** `imported-markup.spec.ts`, "a digit before a reused value joins it after a typo is overtyped".
