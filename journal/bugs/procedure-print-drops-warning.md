# Procedure print drops warning

Found by an independent formats tester (a model), and for XML a publishing tester (a model). A procedure that was
exported alone lost a preceding warning in a list or in reused content, and in XML every one.

**Cause.** `PrecedingWarnings` entered no list item and followed no reference, and only HTML used it.

**Fix.** It does both, also for `warningRefs`, and XML uses it too. The root of such an XML export is now a section.

**Test.** `PresentedExportTest.partOfADitaManualKeepsItsReusedWarningsAndKeys`.
