# Imported memory area restores last

Found by an independent formats tester (a model). In a manual that was created from an export with `scope=all`, a restored
first step became the last.

**Cause.** JSON Lines had no position for a deleted node.

**Fix.** A deleted subtree has the new field `index`. It changes when siblings are inserted, and format 2 did not write it, so
`KillAtEachStepTest` and two upgrade tests remove it before they compare lines. They still compare every other field.

**Test.** `JsonLinesTest.memoryAreaOfAnExportStaysDeleted`, which had asserted the last position.
