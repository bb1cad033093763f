# A delayed join fused a number of a colleague on the same peer

- **Found by:** an independent tester (a model).
- **Symptom:** "Set the wrench to 1208 bolts", after a colleague on the same workstation appended 120.
- **Cause:** Every change of the same peer counted as seen.
- **Fix:** Only those of the same author do.
- **Test:** `DelayedJoinTest.onlyTheAuthorsOwnLaterKeysOnOnePeerCountAsSeen`.
