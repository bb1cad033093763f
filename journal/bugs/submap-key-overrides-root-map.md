# Submap key overrides root map

Found by an independent formats tester (a model). A submap's default value of a key overrode the root map's.

**Cause.** `TargetIndex` took the first definition in preorder.

**Fix.** The outermost map wins.

**Test.** `SourceScopeTest.eachImportHasTheKeysOfItsOutermostMap`.
