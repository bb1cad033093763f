# Java and the proved model differ on a resumed join

[Settled later](../resumed-joins.md).

- **Found by:** `LeanDifferentialTest`, when a change of child keys altered the history of seed 30. Five of the seeds 600 to 1799, which CI does not run,
  failed before that change. Only seed 30 was diagnosed.
- **Symptom:** Java shows "cd ab" where `uncontended_join_shows_as_typed` gives "cdab".
- **Cause:** `isUncontendedJoin` counts an ended join as uncontended, even if it is in effect again. Java merges that text, and keeps its words apart.
- **Failed attempt:** Storing that merge in the edit that resumes the join fixed one of the six seeds.
- **Not done:** Excluding resumed joins would weaken the theorem. The change of keys was withdrawn, so the 600 seeds of CI again do not reach this case.
  In its place, `JoinOperations.separateText` moves a separated first substep before those that were inserted since.
- **Test:** `javaCoreAgreesOnTheTextOfAResumedJoin`, expected to fail.
