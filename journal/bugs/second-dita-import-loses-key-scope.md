# Second DITA import loses key scope

Found by an independent formats tester (a model). In the archive, a second map took the key values of the first.

**Cause.** Only the presentation kept the keys of imports apart.

**Fix.** The export prefixes the keys of a further import. `keyscope` would not do, as an outer scope overrides an inner
one.

**Test.** `SourceScopeTest.eachImportHasTheKeysOfItsOutermostMap`.
