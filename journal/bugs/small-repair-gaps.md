# Three kinds of damage cost more than they had to

- **Found by:** a developer and an independent operator tester (models), from the code and the docs.
- **Symptom:** A damaged header of an archive file without a spare discarded its intact blocks. `keel verify` passed a damaged copy of `checkpoint`. The message for a destroyed `manifest` advised an empty directory, which abandons unsent edits.
- **Fix:** The constant header is written again. Verification and the scrub read the copy. The message names a backup's `manifest`, with which the mirror supplies the saved edits. A log of 0.1.0 has no mirror, so its edits are then set aside with a note; no fix was attempted. Without any copy of the secret, no peer can start.
- **Test:** `OnlyCopyTest.damagedHeaderOfAnArchiveFileWithoutASpareCostsNoEdit`, `manifestOfAnotherDevicesBackupKeepsTheSavedEdits`, and `RepairTest.damagedCopyOfTheCheckpointFailsVerificationUntilTheNextStart`.
