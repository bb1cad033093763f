# A comment in an entity file selected the wrong book of a ZIP archive

- **Found by:** an independent tester (a model).
- **Symptom:** An archive had `manual.xml`, `old-manual.xml` and an `.ent` file with the comment `Product names for "manual.xml"`. The import took `old-manual.xml` instead of refusing the archive.
- **Cause:** [An earlier fix](zip-has-false-main-files.md) counted any quoted name in an `.ent` file as a reference.
- **Fix:** Only the system identifiers of `SYSTEM` and `PUBLIC` entity declarations count. Comments, processing instructions and the values of internal entities are skipped.
- **Not changed:** The candidates themselves are still searched for any quoted name, comments included (read, not run).
- **Test:** `ArchiveEntriesTest.fileNameOutsideASystemIdSelectsNoMainFile`, `ArchiveEntriesTest.systemIdExcludesAMainFile`.
