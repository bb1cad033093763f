# DITA export drops inline markup

Found by an independent formats tester (a model). The repair turned 10³ in a `uicontrol` into 103, and a cross-reference
in a `shortdesc` into a comment.

**Cause.** Both repairs replaced a forbidden element by its content.

**Fix.** `Flattening` spells the element out for both, and DITA wraps a reference in `ph`. The random tests of both
vocabularies required each word exactly once, which forbade the words of a reference. `DocBookValidityTest` now removes
exactly those words first. `DitaValidityTest` allows a word as often as the manual shows it.

**Test.** `FlatteningTest.forbiddenInlineElementsKeepTheirMeaning`.
