# The status showed no pending edit while edits were deferred

- **Found by:** an independent tester (a model).
- **Symptom:** `pendingEditCount` was 0 on a peer whose typist delayed a colleague's edits.
- **Cause:** Replication counts an edit as merged once the replica has accepted it.
- **Fix:** The count includes `Replica.countDeferredEdits`.
- **Test:** `TypingBurstApiTest.remoteEditOfAHeldTextAndItsSuccessorsWaitForTheEndOfTheBurst`.
