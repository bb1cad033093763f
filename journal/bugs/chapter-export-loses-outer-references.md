# Chapter export loses outer references

Found by an independent formats tester (a model). A DITA chapter lacked its reused warnings, key values and a map. A
DocBook chapter lost a shared footnote.

**Cause.** Only a DocBook `xref` that left the subtree was replaced by words.

**Fix.** Every such reference is written as it reads, and an entry gets a map.

**Test.** `PresentedExportTest.chapterKeepsWhatItNamesInOtherChapters`,
`partOfADitaManualKeepsItsReusedWarningsAndKeys`.
