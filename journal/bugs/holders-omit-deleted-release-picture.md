# A release's missing picture was not counted once its node was deleted

- **Found by:** an independent delivery tester (a model).
- **Symptom:** Holders showed a device as not fetching, but its export of the release returned 503. A restore of the node did not raise the count.
- **Cause:** Only visible nodes were scanned, and a restore writes no hash.
- **Fix:** The state of each release is scanned once, and `release-pictures` caches the result. A release that is not stored is rebuilt for that.
  A changed manual is scanned again after 30 s.
- **Rejected:** Counting deleted nodes would report a lost picture for good, although nothing shows it.
- **Tests:** `BlobApiTest.missingPictureOfAReleaseIsCountedAfterItsDeletion` and `missingPictureOfAReleaseBeforeTheLatestSixteenIsCounted`.
- **Cost:** In a manual with pictures, each device replays every release once, in the background. The first exact status of a run waits up to 5 s for that.
- **Limit:** A device rebuilds the releases before the latest 16 only once it has the whole history. Until then, its status reports the missing history.
