# A copy that had run kept the idempotency keys of its original

- **Found by:** an independent tester (a model).
- **Symptom:** After the deletion of its `device.key`, it answered a request with the reply of its original, and saved nothing.
- **Cause:** Only the stored location was compared, and the first start of the copy had replaced it.
- **Fix:** A directory whose `copy-id` lists an ancestor is a copy.
- **Test:** `RepeatedRequestTest.copyThatHasRunForgetsTheKeysOfItsOriginalWithItsDeviceKey`.
- **Cost:** With its device key, such a copy also loses the keys and undo of its own earlier edits, which have the shared id. So does a directory that has run after a move to another disk.
