# An undo was refused because a hidden side was incomplete

- **Found by** a run of `keel-check`.
- **Showed as** status 400, "side=1 has […] for text that is no longer kept", for a plain undo.
- **Cause.** `UndoneSides` chose a hidden side whose tombstones were pruned.
- **Fix.** `UndoneSides` is [removed](two-undos-show-withdrawn-value.md).
- **Test.** `TextPruningTest.undoOfShownSideIsAcceptedWhenTheHiddenSideIsIncomplete`.
