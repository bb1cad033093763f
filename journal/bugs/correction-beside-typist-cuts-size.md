# A correction beside a typist showed half of a size

- **Found by** an independent tester (a model).
- **Symptom.** Ben changed M16 to M20 while Ann typed in that sentence. It showed "M1", and the other side ended in "14" for 1400.
- **Cause.** Each key was published at once, so each side of the conflict had the colleague's unfinished word.
- **Fix.** [Bursts of typing](../typing-bursts.md): only finished words are published.
- **Test.** `random-typists.spec.ts` (workload `corrections`) and `typing-bursts.spec.ts`.
