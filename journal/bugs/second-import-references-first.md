# Second import references first

Found by an independent formats tester (a model). With equal ids in two imports, XML pointed the references of the
second at the first.

**Cause.** The repair renamed the id, but not the references.

**Fix.** `ExportLayout` gives both the same new id.

**Test.** `SourceScopeTest.equalIdsOfTwoImportsStayApart`.
