# The undo of a conflict's shown side showed the old value

- **Found by** an independent tester of merges (a model).
- **Showed as** 50 on every peer, with a colleague's 60 hidden, after the undo of 75.
- **Cause.** The undo stored the merge and then reverted its splices, so the old text became the shown side.
- **Fix.** `UndoneSides` chooses the hidden side once the tombstones show that only its author's changes separate the two. A redo reopens the conflict.
- **Failed attempt.** The first rule also fired on a third author's undo (`traced_words` 422), and on a side that was only partly undone.
- **Test.** `UndoneTypingTest` and `ColleagueTextTest.undoOfShownSideShowsTheOtherSide`.
- **Limits.** A conflict of three sides, or across paragraphs, still shows the old text and stays listed. The first has an expected failure.
