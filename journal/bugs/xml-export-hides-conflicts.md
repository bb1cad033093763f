# XML export hides conflicts

Found by an independent formats tester (a model). XML had no visible note for a disputed order or picture.

**Cause.** Only the HTML page listed such notes.

**Fix.** `ManualIndex` lists them for both.

**Test.** `ConflictExportTest.xmlSpellsOutConflictsOfNodesWithoutText`.
