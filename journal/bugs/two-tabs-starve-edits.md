# Two typing tabs hid a colleague's edit for over 25 s

- **Found by:** an independent tester (a model).
- **Symptom:** While two tabs of one peer typed, a remote edit did not appear. By reading, their own finished words could wait for a minute too.
- **Cause:** Deferred and withheld edits move in order, so only while no tab holds them. Each tab paused alone, and started its next burst at once. A tab also did not learn of an edit that waited behind the one that it deferred.
- **Fix:** Once an edit has waited 6.5 s, a tab that has finished its word gets no new burst until the others have finished theirs.
- **Test:** `TypingBurstsTest.editsMoveWhileTwoTabsTypeWithoutAPause`.
