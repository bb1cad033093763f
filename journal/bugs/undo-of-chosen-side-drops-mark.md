# The undo of a redone and chosen side dropped a mark

- **Found by** the intention checker: `marks` 9104710.
- **Showed as** a digit without its superscript, after its author had deleted it in a hidden side, undone and redone that, chosen the side, and undone the redo.
- **Cause.** The undo of a hidden side kept the inverses of its splices for later, but not those of its marks.
- **Fix.** It also keeps the removals of the marks whose characters those splices removed.
- **Test.** `KnownTextFaultsTest.undoOfARedoneAndChosenSideRestoresItsMarks`.
