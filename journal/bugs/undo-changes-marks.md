# An undo changed the wrong marks

- **Found by** independent testers of merges, of the page and of clients (models).
- **Showed as** 5×103 after a skipped undo of 10³, bold that a colleague had removed coming back, and a mark doubled by a repeated revert.
- **Cause.** Marks were reverted by exact value, whether or not their text was.
- **Fix.** `MarkReverter` gives skipped text its marks back, reverts a changed mark by range, and leaves tombstones.
- **Test.** `TextMarkTest` and the `marks` workload.
