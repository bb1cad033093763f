# DITA export lists topic twice

Found by an independent formats tester (a model). After a move to the start of an entry, the map listed its topic twice.

**Cause.** The topic got a new entry, and the old one kept its `href`.

**Fix.** The new entry takes it over.

**Test.** `SourceScopeTest.archiveHasTheOrderOfMovedEntries`.
