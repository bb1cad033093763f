# The migration destroyed a truncated manifest

- **Found by** an independent tester of recent fixes (a model).
- **Showed:** a manifest with an intact first copy became 12 bytes, and the peer no longer started.
- **Cause:** the migration divided the file at half its length, and replaced it by a bare header if neither half was valid.
- **Fix:** it finds the end of a copy by its checksum, and keeps the bytes of a file that it cannot convert.
- **Test:** `MigrationTest.manifestWithOnlyItsFirstCopyIsConverted`.
- **Cost:** none known.
