# A delayed deletion or move took the second half of an undone split

- **Found by:** an independent tester (a model).
- **Symptom:** Its author saw two halves and chose the first. The undo of the split arrived before the request, which then took both.
- **Cause:** The base could discount a boundary that it lacked, but not find one that had been removed.
- **Fix:** The request repeats the split that a [withdrawal](../withdrawals.md) describes, as a concurrent edit would have kept it.
- **Test:** `DelayedRequestPropertiesTest.delayedRequestHasTheWordsAndOrderOfAnOfflineEdit`.
