# A holder without a release's pictures was not marked as fetching

- **Found by:** an independent tester of the HTTP API (a model).
- **Symptom:** `fetching` was false for a device whose status had eight missing pictures.
- **Cause:** It covered only the pictures that a linked neighbour offered.
- **Fix:** Answers and receipts use the status's count, after its scan of the references.
- **Test:** `BlobApiTest.holderOfAnEditWithoutItsPictureIsFetching`.
- **Cost:** In a manual with pictures, a worker scans the live records once after each catch-up.
