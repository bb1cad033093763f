# A restored access file had other bytes

- **Found by** an intermittent failure of `RevocationTest.anyIntactCopyKeepsTheRevocationInBackupsAndRestoresTheOthers`.
- **Cause,** from reading: the secrets were written in the order of a hash map, which depends on the insertion order if two random hashes share a bucket.
- **Fix:** they are written in the order of their hashes. The test is unchanged.
- **Cost:** none known.
