# A delayed insert landed last after the undo of its predecessor's move

- **Found by:** an independent tester (a model).
- **Symptom:** A step that was inserted after a moved step became the last one, if the undo of that move arrived first. A step that was inserted after a joined paragraph landed inside that text, if the undo of the join arrived first.
- **Cause:** The target or the join that its author saw had been removed.
- **Fix:** The base reads them from the [withdrawals](../withdrawals.md).
- **Test:** `DelayedRequestPropertiesTest.delayedRequestHasTheWordsAndOrderOfAnOfflineEdit`.
