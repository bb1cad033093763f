# A deletion could not be reverted again after its revert was undone

- **Found by:** an independent tester of publishing (a model).
- **Symptom:** The section stayed deleted, and was listed as later work.
- **Cause:** The undo writes a new marker, which the reverted edit does not own.
- **Fix:** `RepeatedDeletions` recognizes a marker with the same context from the device that withdrew the first.
- **Test:** `RevertTest.revertsARepeatedDeletionButNoNewOne`.
- **Cost and remainder:** A repetition on another device looks like a concurrent deletion, and is kept and listed.
