# A copy that had never run kept the idempotency keys of its original

- **Found by:** an independent tester (a model).
- **Symptom:** On a copy without `device.key`, a request with a key of the original was acknowledged, but not saved.
- **Cause:** Only the host name and the path told a copy from a rename, as the stored file identity was that of the deleted key. A host with the same name has no such path, or the copy has it.
- **Fix:** `copy-id` (version 2) also has the identity of the directory itself, which only a rename keeps.
- **Cost:** A directory that is replaced by a copy of itself, and loses its key before its next start, counts as a copy, so a retry applies again. A `copy-id` of 0.4.0 gets the identity at its next start.
- **Test:** `RepeatedRequestTest.copyThatHasNeverRunForgetsTheKeysOfItsOriginal`.
