# S1000D ZIP ignores module move

Found by an independent formats tester (a model). The exported publication listed a moved or deleted module in its old
position.

**Cause.** Its `dmRef` is a separate node, which stayed.

**Fix.** `ModuleReferences` derives the references from the positions of the modules.

**Test.** `SourceScopeTest.publicationListsItsModulesAsTheManualDoes`.
