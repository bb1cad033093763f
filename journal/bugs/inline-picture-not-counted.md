# Status, verify and backup overlooked missing pictures within sentences

- **Found by:** an independent tester of field use (a model).
- **Symptom:** `missingBlobCount` was 0 although eight inline pictures were missing.
- **Cause:** Their hashes are in the XML of the mark attribute `keel-object`, which `BlobReferences` did not read.
- **Fix:** It reads that XML too.
- **Test:** `BlobApiTest.missingPictureInAnInlineObjectIsCounted`.
