# A release's missing picture is not counted once its node is deleted

- **Found by:** an independent delivery tester (a model).
- **Symptom:** Holders showed a device as not fetching, but its export of the release returned 503. A restore of the node did not raise the count.
- **Cause:** `BlobReferences.findHashes` scans only visible nodes. A restore writes no hash, so `ReferenceScanner` does not scan again.
- **Fix:** Open; not attempted. It needs the hashes of each release, and a scan after a restore.
- **Test:** `BlobApiTest.missingPictureOfAReleaseIsCountedAfterItsDeletion`, expected to fail.
