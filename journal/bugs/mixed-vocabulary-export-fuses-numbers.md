# Mixed vocabulary export fuses numbers

Found by an independent formats tester (a model). XML had "202" for an added S1000D "20 ±2 N.m", and "510 in winter" for
a DocBook footnote in DITA.

**Cause.** The export only renamed the tags of another vocabulary.

**Fix.** `PresentedElements` writes such content from its presentation. It costs the markup that has no name among those
for new content; unprinted text becomes a comment.

**Test.** `PresentedExportTest.eachVocabularyHoldsTheValuesOfTheOthers`.
