# A renamed directory forgot its idempotency keys with its device key

- **Found by:** an independent tester (a model).
- **Symptom:** A retry was applied twice, and the first edit could not be undone.
- **Cause:** Any other path counted as a copy.
- **Fix:** A path on the same host counts as a copy only if it still exists and is another directory.
- **Test:** `RepeatedRequestTest.renamedDirectoryKeepsItsKeysWithoutItsDeviceKey`.
- **Cost:** A renamed host still counts as a copy. A copy that has never run counts as renamed if its host has the same name and lacks the path of the original.
