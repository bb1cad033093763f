# A delayed append to the second half of an undone split failed

- **Found by:** the seeded test below.
- **Symptom:** The request failed with an integer overflow.
- **Cause:** The last gap was searched in a part that has no key range.
- **Fix:** The request splits the part off again before it looks for the position.
- **Test:** `DelayedRequestPropertiesTest.delayedRequestHasTheWordsAndOrderOfAnOfflineEdit`.
