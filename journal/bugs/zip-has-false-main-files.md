# An ordinary ZIP archive was refused for several main files

- **Found by:** an independent tester (a model).
- **Symptom:** An archive with `._m.ditamap` beside `m.ditamap` was refused, and so was a book whose chapters an `.ent` file declares.
- **Cause:** The metadata files of macOS were ignored only under `__MACOSX`. Only the candidates themselves were searched for the names of other candidates.
- **Fix:** A file `._NAME` is no candidate. If several remain, one that an `.ent` file names is none either.
- **Test:** `ArchiveEntriesTest.appleDoubleFileIsNoMainFile`, `ArchiveEntriesTest.chapterThatAnEntityFileDeclaresIsNoMainFile`.
