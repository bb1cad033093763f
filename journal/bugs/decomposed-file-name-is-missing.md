# A file with a decomposed name was reported as missing

- **Found by:** an independent tester (a model).
- **Symptom:** A ZIP archive had “kylvätska.dita” with “ä” in two code points (NFD), as macOS can store it. The import said that the file does not exist.
- **Cause:** The map names it in NFC. macOS finds a file by either form, but Linux and Windows compare the code points.
- **Fix:** A path that does not exist is looked up in NFD and in NFC, inside the source tree. A path that mixes both forms is still found only as it is spelled.
- **Test:** `ArchiveEntriesTest.referenceFindsAnEntryInEitherNormalizationForm`.
