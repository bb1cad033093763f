# The undo of a conflict's shown side shows the old value (open)

- **Found by** an independent tester of merges (a model).
- **Showed as** 50 on every peer, with a colleague's 60 only in the listed conflict, after the undo of 75.
- **Cause.** The undo stores the merge and then reverts its splices, so the old text becomes the shown side.
- **Failed attempts.** The undo chose the hidden side once only its author's changes separated the two. The first rule also fired on a third author's
  undo (`traced_words` 422), and on a partly undone side. The second [chose a withdrawn value](bug-two-undos-show-withdrawn-value.md), and was reverted.
  A fix first needs the undo of a hidden side to withdraw that side on every peer, also when the two undos are concurrent.
- **Test.** `ColleagueTextTest.undoOfShownSideShowsTheOtherSide` and three cases in `UndoneTypingTest` are expected to fail.
