# S1000D import takes other variant

Found by an independent formats tester (a model). A publication got another customer's variant of a module.

**Cause.** `ModuleCatalog` ignored `identExtension` and the learn code.

**Fix.** Both identify a module, and an ambiguous reference is reported.

**Test.** `SourceResolutionTest.publicationGetsTheVariantThatItNames`.
