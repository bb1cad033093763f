# A chosen side got a unit that its author never saw

- **Found by** an independent tester of the merge rules (a model).
- **Symptom.** 50 Nm became the conflict 60 | 55. Someone converted the shown value to 44 lbf·ft, and a choice of the hidden side then gave "55 lbf·ft".
- **Cause.** A side had only the words that differed. A later change of the word beside it did not extend its range.
- **Fix.** A splice that changes a word which forms a quantity with a side extends that side over the word (`SideRanges`). If the splice's author had not seen the
  stored side, the merge does (`SideExtender`). A word that is typed in front of that word leaves the range again with its space.
- **Failed attempts.** Extending a side also when a typed digit turns its neighbour into a number put unfinished words into sides, in 12 of 15,000 histories of `characters`.
- **Test.** `QuantityMergeTest`.
- **Regressions.** The checker then found sides whose keys lay outside their bounds, so that a choice lost a word (`hot_paragraph` 12000022), and an undo that showed
  an extended side (`marks` 12029400). `KnownTextFaultsTest` keeps the seeds.
- **Narrowed.** An independent tester of the fix (a model) found three more. A disputed verb took the next number without its changed unit ("Use 50 lbf"); two ranges took the
  one word between them and mixed their authors; and a sentence typed before the previous word entered the range. A side is no longer extended in those cases.
- **Open.** So a chosen word before a number ("above", "below") gets that number's later value, and so does a number whose unit lies directly before another conflict.
  Extending those sides was the attempt that failed. `QuantityMergeTest` has the expected failure.
- **Open, and caused by this fix.** If a later key than the first extends a side, that hidden side has the unfinished word (`characters` 15000307; 7 of 100,000 histories).
  The fix stays, as the former fault gave a wrong unit in ordinary use.
- **Cost.** Such a conflict is a word wider, and a choice reverts the change of that word. Whole words that are added beside a range still stay outside it.
