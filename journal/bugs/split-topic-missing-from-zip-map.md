# Split topic missing from ZIP map

Found by an independent formats tester (a model). The map in an archive did not reach the second part of a split topic.

**Cause.** Both parts had one path, and the second was renamed after its entry had been written.

**Fix.** `ExportLayout` assigns all paths first.

**Test.** `SourceScopeTest.mapReachesBothPartsOfASplitTopic`.
