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

## Dismissals and undos

- **Found by** an independent tester of merges (a model).
- **Symptom.** A `dismiss` lost to a concurrent choice of the other side, with no conflict. The choice of a side that its author undid concurrently showed the value that both had replaced.
- **Cause.** A dismissal wrote nothing that could compete, and a withdrawal also reverted a chosen side.
- **Fix.** The dismissal of a text conflict chooses the shown side. A withdrawal lists a conflict with a confirmed side.
- **Tests.** `ConflictChoiceTest` and `QuantityMergeTest`.
- **Undone.** Writing a dismissed label or attribute again revived one that a colleague had removed or undone, with no conflict. An independent tester of the fix (a model) found that.
- **Failed attempt.** Dismissing a `concurrent_move` by a choice of its shown side reordered siblings (`LocalEditPropertiesTest`) and conflicted with a deletion (`JoinTest`).
- **Other kinds.** See [choices.md](../choices.md).
