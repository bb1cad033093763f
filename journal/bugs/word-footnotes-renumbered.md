# Word's footnotes got other numbers

- **Found by:** an independent tester (a model).
- **Symptom:** A typed "see footnote 2", and a reference to a footnote of an earlier section, named another note.
- **Cause:** Keel counts footnotes in each section, and a reference printed only the number.
- **Fix:** An imported note keeps Word's number or custom mark as its label. In any vocabulary, a reference to a counted footnote of another section also names that section.
- **Test:** `WordConstructsTest.notesKeepTheNumbersOfWord`, `referenceToAnotherSectionsCountedFootnoteNamesThatSection`.
