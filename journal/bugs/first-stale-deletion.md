# A first edit that only deleted could not be decoded

- **Found by** an independent tester of merges (a model).
- **Showed as** a peer whose saves reached nobody and were gone after a restart, once its first key was Backspace in a number that a colleague had just changed.
- **Cause.** `RevisionMerger` named the client's change by the edit's latest id. This edit had spent none, so the side had the counter 0, which no decoder accepts.
- **Fix.** It spends an id first.
  For edits that format 2 has already logged, every decoder reads the counter 0 of a side's author or winner as 1, the first id of the same edit. Other ids still need a positive counter.
  The stored bytes do not change. If format 2 had restarted and set the log aside, the existing salvage recovers its edits.
- **Test.** `ColleagueTextTest.firstEditOfASiteCanBeAStaleDeletion`, and `FormatTwoUpgradeTest.textSideWithCounterZeroIsReplayedAndDelivered` for stored edits.
