# A release's missing picture was not counted once its node was deleted

- **Found by:** an independent delivery tester (a model).
- **Symptom:** Holders showed a device as not fetching, but its export of the release returned 503. A restore of the node did not raise the count.
- **Cause:** Only visible nodes were scanned, and a restore writes no hash.
- **Fix:** The stored state of each release is scanned once a run. A changed manual is scanned again after 30 s.
- **Rejected:** Counting deleted nodes would report a lost picture for good, although nothing shows it.
- **Test:** `BlobApiTest.missingPictureOfAReleaseIsCountedAfterItsDeletion`.
- **Cost and remainder:** The first exact status of a run reads those states, and waits up to 5 s for a missing one.
- **Still open:** A release whose state is not stored is not counted, unless a neighbour has the picture. Across a history gap, nothing on the device says which pictures it shows.
  One before the latest 16 would need a replay of each old release and a stored list of its pictures, which was not built. `keel verify` warns of such a picture.
  `missingPictureOfAReleaseBeforeTheLatestSixteenIsCounted` is expected to fail.
