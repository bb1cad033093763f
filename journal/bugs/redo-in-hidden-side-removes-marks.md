# A redo removed or doubled the marks of other words

- **Found by** the intention checker (`marks` 7001435 and 6004119).
- **Showed as** digits that lost their mark, or had it twice, after a redo elsewhere in the paragraph.
- **Cause.** A splice removed every mark without characters, also those of hidden sides, and recorded that as its own change. An undo also restored the equal marks
  of two sites from one site, where they nest.
- **Fix.** Only the marks of the removed characters get an inverse, and equal marks of different sites return once.
- **Test.** `KnownTextFaultsTest.redoInHiddenSideKeepsVisibleMarks` and `redoDoublesNoMarkThatAMergeRestored`.
