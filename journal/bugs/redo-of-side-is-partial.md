# The redo of a side reverted a colleague's text

- **Found by** the intention checker: `marks` 9039954 and 8311727.
- **Showed as** the old text after a redo, and as a third author's side after the undo of a redo. Both were listed as conflicts.
- **Cause.** A redo hid the colleague's side again, and then skipped its own splice because the range had changed. An undo showed the first side with a matching base.
- **Fix.** A redo is skipped in a range that no longer has the side that the undo showed. An undo prefers a [reopened](reopened-side-is-lost.md) side.
- **Test.** `KnownTextFaultsTest.skippedRedoKeepsTheSideThatTheUndoShowed` and `undoOfARedoShowsTheSameSide`.
- **Beside the range.** A changed number next to it skipped only the splice too (`marks` 13008295). The redo then shows the side again.
- **Cost.** Any change of that range now skips the redo.
