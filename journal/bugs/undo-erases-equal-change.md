# An undo erased a colleague's equal change

- **Found by** an independent tester of merges (a model).
- **Showed as** "50 Nm" on all peers after two people had corrected it to 65 and one undid that.
- **Cause.** The merge kept one of two equal versions, and no trace of the other.
- **Fix.** It records a confirmation, a closed side with the shown text. An undo of confirmed text is skipped, and a concurrent one opens
  the side. The undo of a deletion that another author made too lists their text as a side.
- **Test.** `ColleagueTextTest`, the three tests of an equal correction or deletion.
- **Cost.** If both authors want the old value back, one has to type it.
