# Hazard symbol is dropped

Found by an independent formats tester (a model). A `hazardsymbol` or `coderef` showed nothing.

**Cause.** Neither was listed as a picture or link.

**Fix.** Both are.

**Test.** `SourceResolutionTest.pictureThatIsNotStoredShowsOnlyItsName`.
