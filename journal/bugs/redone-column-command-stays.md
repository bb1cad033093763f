# A redone column command could not be undone

- **Found by:** the intention checker (`tables` 30049432, `spans` 20017688).
- **Symptom:** After a colleague's move and undo of the same column, the undo of a redo did nothing.
- **Cause:** The redo uncovered the value that the colleague had restored before it read the former values, so its inverse was empty.
- **Fix:** `ValueOperations` reads them first.
- **Test:** `KnownTreeFaultsTest.undoOfARedoWithdrawsAValueThatAColleagueRestored`.
