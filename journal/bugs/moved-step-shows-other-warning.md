# Moved step shows other warning

Found by an independent formats tester (a model). A step that was moved to another S1000D module showed that module's
warning. A moved DITA entry took the title of another topic.

**Cause.** Ids and paths were resolved in the file around their present position.

**Fix.** An import stores `keel-scope` on each element that has or names an id, key or path. A move through `POST
/edits` adds it to content of earlier imports. `ReferenceWriter` rewrites or spells out such references in XML. It costs
one attribute on each such element, and an index of the targets in each XML export with references.
For a DocBook manual of 400,000 nodes with 40,000 references, `keel export --format xml` took 4.5 to 4.7 s against 2.6 to 3.4 s, and
`keel init` 5.0 to 6.3 s against 4.3 to 5.4 s (three alternating runs on a loaded machine, with the other fixes of that day).

A copy of content that an earlier release imported still takes the scope of its destination, because an insert does not
name its original; `SourceScopeTest` has an expected failure for it. Deriving the file from the counters of node ids was
rejected, as it fails for split and pasted nodes.

**Test.** `SourceScopeTest.movedStepKeepsItsWarningAndItsReferences`, `movedEntryAndParagraphKeepTheirFiles`,
`moveBindsAStepThatAnEarlierReleaseImported`.
