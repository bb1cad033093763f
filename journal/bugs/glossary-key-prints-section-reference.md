# A glossary key read as a section reference

- **Found by:** an independent tester (a model).
- **Symptom:** “10% of the Section 2, “Lower explosive limit””.
- **Cause:** Each empty element with a key and no key text was worded as a link.
- **Fix:** One that is no link reads as the title, or as the abbreviation.
- **Test:** `ReuseTest.keyOfAGlossaryEntryReadsAsItsTermOrAbbreviation`.
- **Cost:** A section with such a key reads differently, so its approval must be renewed.
