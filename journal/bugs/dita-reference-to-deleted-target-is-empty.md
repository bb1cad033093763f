# DITA reference to deleted target is empty

Found by an independent formats tester (a model). DITA and S1000D had an empty element for a reference to a deleted
node.

**Cause.** Only the DocBook repair wrote a marker.

**Fix.** The other vocabularies get it too.

**Test.** `SourceScopeTest.referenceToADeletedNodeIsMarkedInEveryVocabulary`.
