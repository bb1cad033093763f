# One flipped bit made a peer a new device

- **Found by:** an independent tester of the operator's tools (a model), as a lead; then reproduced on real processes.
- **Symptom:** `keel verify` passed a damaged `device.key`. The next start replaced the key with no note in `repairs`, and the old id stayed in every list.
- **Cause:** The key had one copy, and `verify` did not read it.
- **Fix:** The file holds the key twice, and a start restores a damaged copy. `verify` reports the damage, and each repair has a note.
  A running peer reads the key once, so that a revocation cannot make it replace the key.
- **Test:** `RepairOnProcessTest.damagedDeviceKeyIsReportedAndRestored`, `CredentialsTest.keySurvivesAFlippedBitAtAnyOffset`.
- **Cost:** The first start rewrites the file of an earlier release.
