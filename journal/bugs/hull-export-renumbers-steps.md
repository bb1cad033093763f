# A hull’s DITA and JSON Lines renumbered steps, lists and sections

- **Found by:** an independent tester (a model).
- **Symptom:** Substep b became a after an omitted group. In JSON Lines, section 1.2 became 1.1, and a continued list started at 1.
- **Cause:** Only an omitted node that was itself an item kept its number in JSON Lines, and DITA’s placeholders missed groups of substeps, the chapters of a part and the tables of an unnumbered section.
- **Fix:** The classes that count say which nodes of a subtree later numbers depend on, and each format writes a placeholder for those. JSON Lines states the start of a continued list.
- **Test:** `WarningAndHullPropertiesTest.everyFormatAndScopeKeepsWarningsAndLabels`, `HullFilterTest.chaptersAndTablesKeepTheirNumbersAfterAnOmittedPartOrUnnumberedSection`.
