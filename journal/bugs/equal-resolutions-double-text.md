# Two equal choices gave the text twice

- **Found by** an independent tester of merges (a model).
- **Showed as** "new ring" twice, after a split beside the conflict.
- **Cause.** The empty range was put in the first paragraph and the side's keys lay in the second, so each peer typed the text again.
- **Fix.** An empty range lies where those keys do.
- **Test.** `ColleagueTextTest.equalChoicesBeyondASplitShowTheTextOnce`.
- **Later.** Two equal choices of a side with a paragraph break each split, which left an empty paragraph. A choice now separates the joined paragraph
  (`equalChoicesOfASideWithABreakSplitOnce`). Its undo is a new join; resuming the former one added a space.
