# A side that an undo had reopened was lost

- **Found by** the intention checker: `hot_paragraph` 9003642.
- **Showed as** a conflict without one author's words, after that author undid and redid a part of a hidden side.
- **Cause.** An edit removes an entry whose sides are closed, and one whose sides are in an earlier entry. One peer removed the earlier entry as closed, while
  the other removed the reopened one as its copy. This is a reading of the history, which the fix confirmed; the entries were not traced.
- **Fix.** An entry records that it was reopened, and is then removed only when its own sides are closed.
- **Test.** `KnownTextFaultsTest.partlyUndoneSideSurvivesAConcurrentMerge`.
- **Cost.** One byte for such an entry, which can stay beside a copy.
