# S1000D reference names wrong step

Found by an independent formats tester (a model). An exported reference to a step of another module named a step of its
own.

**Cause.** `internalRefId` was written without comparing the modules.

**Fix.** Such a reference becomes words that name the step and its section.

**Test.** `SourceScopeTest.movedStepKeepsItsWarningAndItsReferences`.
