# A first edit that only deleted could not be decoded

- **Found by** an independent tester of merges (a model).
- **Showed as** a peer whose saves reached nobody and were gone after a restart, once its first key was Backspace in a number that a colleague had just changed.
- **Cause.** `RevisionMerger` named the client's change by the edit's latest id. This edit had spent none, so the side had the counter 0, which no decoder accepts.
- **Fix.** It spends an id first. Such an edit that format 2 has already logged still does not replay.
- **Test.** `ColleagueTextTest.firstEditOfASiteCanBeAStaleDeletion`.
