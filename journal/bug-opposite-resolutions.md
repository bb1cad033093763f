# Opposite choices closed a text conflict

- **Found by** an independent tester of the outline (a model).
- **Showed as** 55 Nm and no conflict, after one reviewer had chosen 55 and another 60.
- **Cause.** Choosing the shown side wrote nothing that could compete.
- **Fix.** Each choice writes a confirmation, which `Confirmations` opens if a concurrent edit takes that text away. Confirming only the
  shown side still failed 13 of 2,500 histories.
- **Test.** `ColleagueTextTest.oppositeChoicesConflict` and the `resolutions` workload.
- **Cost.** One more entry for each resolution.
- **Regression.** An independent tester of merges (a model) found that a confirmation beside competing joins made the merge throw, on a cell without copies.
  `ColleagueTextTest.choiceBesideCompetingJoinsMerges` shows it.
