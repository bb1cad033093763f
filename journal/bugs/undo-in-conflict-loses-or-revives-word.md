# An undo inside a text conflict lost a saved word, or the undone word returned

- **Found by** a developer (a model) with `keel-check` on 30 peers: an undone token was shown again, with no conflict. A throwaway fuzzer that types numbers at one point
  and undoes them then lost a word in 10 of 20,000 histories of three peers, and showed an undone one in 11.

| Cause | Fix | Test in `SideUndoTest` |
| --- | --- | --- |
| A word that a merge had hidden counted as the side's own removal, so showing the side after an undo dropped it. | Such a side has no base, and needs a choice. | `undoOfAShownSideKeepsTheWordThatAMergeHidInTheOther` |
| After an undo inside a hidden side, a peer's former text of it counted as a later version. The rest was dropped for that, which was closed. | A closed text continues no side. | `undoInAHiddenSideKeepsItsOtherWords` |
| A merge reverted a withdrawn side only beside a promotion that no head had merged yet. That was the 30 peers' case. | It does so whenever it shows a withdrawn word that nobody has who saw the withdrawal. | `withdrawnSideDoesNotReturnWithAConcurrentVersion` |
| An undo showed another copy of a withdrawn side. | That side needs a choice. | `undoShowsNoSideWithAWithdrawnWord` |
| An undo closed a side although the shown text had the word too. | The undo is skipped, and says so. | `undoOfAWordThatIsBothShownAndHiddenClosesNoConflict` |
| A withdrawal closed a side of equal text that also held another author's undo. | It closes only a side with the same base. | `withdrawalKeepsAnotherAuthorsUndoInTheSameSide` |

- **Cost:** these conflicts stay listed. A resolved one can be listed again if a concurrent merge gave its side another base.
- **Open:** none of the 20,000 histories loses a word now, but one shows an undone word (`wordStaysUndoneWhenTwoOtherAuthorsUndoTheirSides`, expected to fail).
  Its author undid it while it was shown to them, which writes no withdrawal. **Failed attempt:** listing a conflict where a promoted word has an unseen removal by its author.
  That fixed the case, but listed a side a second time and without its marks (`KnownTextFaultsTest.undoOfARedoShowsTheSameSide`).
