# A delayed deletion left the second half of a redone split

- **Found by:** an independent tester (a model).
- **Symptom:** Its author saw one paragraph. The redo of a split arrived before the request, and the second half stayed with no conflict.
- **Cause:** A boundary counted as seen if the base had the id of its part, which a redo reuses.
- **Fix:** It is unseen if the base has its [withdrawal](../withdrawals.md), and no copy of it.
- **Test:** `DelayedRequestPropertiesTest.delayedRequestHasTheWordsAndOrderOfAnOfflineEdit`.
