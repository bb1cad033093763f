# Warning between substeps restarts numbers

Found by an independent formats tester (a model). Substeps after a warning counted from the start again in XML.

**Cause.** The wrapper ended at the warning.

**Fix.** All substeps of a step are grouped first, in DocBook and DITA.

**Test.** `FlatteningTest.warningBetweenSubstepsKeepsOneSequence`.
