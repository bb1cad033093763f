# A footnote lost its hull condition and its deletion flag

- **Found by:** an independent tester (a model).
- **Symptom:** The copy for H-102 printed the footnote of H-101, and a deleted one, as valid. A reference to deleted content had no flag either.
- **Cause:** An object that prints a number skipped the words of its attributes. A reference printed only the name of its target.
- **Fix:** The conditions precede the text of a footnote, where they cannot be taken for those of its last paragraph, and follow the number of a callout. A reference adds `[deleted]`. A release of format 4 keeps its words.
- **Test:** `WarningAndHullPropertiesTest.everyFormatAndScopeKeepsWarningsAndLabels`, `ReferenceTextTest.referenceAndFootnoteStateADeletionFlag`.
