# Word content lost its table numbers and warning boxes in DITA and S1000D

- **Found by:** an independent tester (a model).
- **Symptom:** A reference said “Table 2”, while the export's reader counted another table as the second. A box that counted as a warning was a plain paragraph.
- **Cause:** Content of another vocabulary is written as it reads, which dropped `label` and `role`. Only a reference to a step remained a reference.
- **Fix:** A reference to a target with a fixed number remains one, and the title of a table or figure states that number, for typed references. A box becomes a DITA note with its class. S1000D has no such attribute, so there it becomes a caution.
- **Test:** `WarningsTest.docBookContentKeepsItsBoxAndStatedNumberInAnotherVocabulary`.
