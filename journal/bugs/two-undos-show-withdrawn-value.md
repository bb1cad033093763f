# Two undos showed a withdrawn value

- **Found by** an independent tester of recent fixes (a model).
- **Showed as** 60 with no conflict, after two authors changed 50 to 60 and to 75, and both undid, the author of the hidden 60 first.
- **Cause.** The undo of a hidden side is reported as skipped and leaves that side open. `UndoneSides` then resolved the conflict to it.
- **Fix.** `UndoneSides` is removed, so the text is 50 and the conflict stays listed. A silently wrong value is worse than a listed conflict.
- **Test.** `UndoneTypingTest.undoOfBothSidesShowsTheOriginalValue`.
- **Later.** [The fault that it had fixed](undo-hides-colleague-value.md) has another fix.
