# An edit made after the cancellation of its key had the label of a valid key

- **Found by:** an independent tester (a model).
- **Symptom:** An offline edit under a cancelled key read "Ben Holm (verified on …)".
- **Cause:** The label ignored the cancellation of the key itself.
- **Fix:** All edits of a key that a publisher or administrator cancelled add "(key since cancelled)". Earlier edits get it too, since stored cancellations name no version. A passphrase reset does not count: its own computer refuses the old key at once.
- **Test:** `PeopleTest.enrolmentCancelsTheKeysOfItsDirectoryWhateverTheirDevice`.
