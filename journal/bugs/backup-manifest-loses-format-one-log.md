# A backup's manifest lost the edits of a 0.1.0 log

- **Found by** an independent delivery tester (a model).
- **Showed as** a whole log set aside as an unconfirmed tail, after a destroyed `manifest` was replaced by a backup's, as the repair advises.
- **Cause.** A record's checksum includes the device id, and a backup has another one. In later formats the mirror's name has the old id. In format 1 it has none.
- **Fix.** If the first two records of a log without such a mirror are whole and both invalid, the migration searches for the id that makes both valid,
  and writes a mirror with that id. The existing salvage of stray files does the rest. Two checksums are needed, because one of 2³¹ ids often matches one by chance.
- **Test.** `MigrationTest.manifestOfABackupKeepsTheEditsOfAFormatOneLog`. It failed with the first attempt, which assumed that format 1 has no mirrors.
- **Cost.** Up to 2³¹ hash computations for each such log, at one start.
- **Not covered.** A log of one record whose sync marker a power loss took is still set aside, with a note. Commands that only read do not search, so start the peer first.
