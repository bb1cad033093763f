# Allow missing leaves gap unmarked

Found by an independent formats tester (a model). A missing submap or module left no mark.

**Cause.** Only entries that are sections were worded.

**Fix.** Each printed entry and each module of a publication is.

**Test.** `SourceScopeTest.missingSubmapAndModuleAreMarked`.
