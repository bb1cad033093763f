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
- **Cost.** Such a conflict is a word wider, and a choice reverts the change of that word. Whole words that are added beside a range still stay outside it.

## Further causes

An independent tester of merges (a model) found sides such as "61 lbf" under load. The `quantities` workload was written for that; `KnownTextFaultsTest` keeps its seeds.

| Cause | Fix |
| --- | --- |
| A chosen "above" or "below" got the later number. | A qualifier takes its number and unit. A verb still does not. |
| A unit directly before another conflict was in neither. | The earlier range takes it. |
| A stored side inside a new hunk, or one that a merge opened, was not extended. | `SideExtender` extends those too. |
| A confirmation opened although its text had been replaced or listed since. | It opens only while a head has its text. |
| The replacement of one's own latest word counted as typing beside the range. | Only a keystroke does. |
| An undo reopened a side beside a later unit. | The inverse keeps the former words (`SideContexts`). |
| An undo inside a side, or the redo of a unit, ignored the rest of the quantity. | The first is skipped, and the second extends the side. |
| A merge showed the base of a withdrawn unit beside a colleague's new number, with no conflict. | It lists the base instead. |

## Open until [the sentence rule](../sentence-rule.md)

- A listed side still pairs a number with another unit in about 1 of 1,500 `quantities` histories (`sideOfAThirdAuthorKeepsItsUnit`). Reading the unit from the head that has seen the
  fewest changes passed none of the seeds. Extending sides at every step of an undo put fragments into sides, in 5 of 15,000 `traced_words` histories.
- If a later key than the first extends a side, that side has the unfinished word (`characters` 15000307). Extending at the first key after a colleague's character
  fixed only two of four seeds.
