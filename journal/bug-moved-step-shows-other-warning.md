# Moved step shows other warning

Found by an independent formats tester (a model). A step that was moved to another S1000D module showed that module's
warning. A moved DITA entry took the title of another topic.

**Cause.** Ids and paths were resolved in the file around their present position.

**Fix.** An import stores `keel-scope` on each element that has or names an id, key or path. A move through `POST
/edits` adds it to content of earlier imports. `ReferenceWriter` rewrites or spells out such references in XML. It costs
one attribute on each such element, and an index of the targets in each XML export with references.

A copy of content that an earlier release imported still takes the scope of its destination, because an insert does not
name its original; `SourceScopeTest` has an expected failure for it. Deriving the file from the counters of node ids was
rejected, as it fails for split and pasted nodes.

**Test.** `SourceScopeTest.movedStepKeepsItsWarningAndItsReferences`, `movedEntryAndParagraphKeepTheirFiles`,
`moveBindsAStepThatAnEarlierReleaseImported`.
