# Two values that were added at one point both showed

- **Found by** an independent tester of the merge rules (a model).
- **Symptom.** "Torque to 120 150 Nm", "DN 120 DN 150" and "150 ± 120", with no conflict.
- **Cause.** Insertions competed only if each started with its number, and not even a space lay between them.
- **Fix.** Insertions with only spaces between them compete if each has a number and ends no sentence (`InsertionMerger.hasCompetingValues`).
  For live typists that applies up to three words, so that their sentences stay whole.
- **Test.** `QuantityMergeTest`.
- **Cost.** Of two live typists in mid-sentence who both have a number among their first three words, one is hidden until either types a fourth.
