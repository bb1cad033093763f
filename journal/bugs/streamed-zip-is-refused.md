# A ZIP archive from a streaming writer was called damaged

- **Found by:** an independent tester (a model).
- **Symptom:** "only DEFLATED entries can have EXT descriptor"
- **Cause:** Entries were read by their local headers, to have their checksums verified.
- **Fix:** They are read by the central directory, and the checksums are compared here.
- **Test:** `SourceArchiveTest`.
