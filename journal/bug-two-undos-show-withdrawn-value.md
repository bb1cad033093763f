# Two undos show a withdrawn value (open)

- **Found by** an independent tester of recent fixes (a model).
- **Showed as** 60 with no conflict, after two authors changed 50 to 60 and to 75, and both undid, the author of the hidden 60 first.
  Before `UndoneSides`, the text was 50 and the conflict stayed open.
- **Cause.** The undo of a hidden side is reported as skipped and leaves that side open. `UndoneSides` then resolves the conflict to it.
- **Fix.** None attempted. The undo of a hidden side must withdraw that side on every peer. Removing `UndoneSides` would hide a colleague's value after a single undo.
- **Test.** `UndoneTypingTest.undoOfBothSidesShowsTheOriginalValue` is expected to fail.
