# An accepted deletion left a root or fraction in a Word equation

- **Found by:** an independent tester (a model).
- **Symptom:** "P=√3UI" became "P=√()UI".
- **Cause:** Word records the deletion of a math object in its control properties, which nothing read.
- **Fix:** The object is replaced by what remains of its arguments, with spaces between them.
- **Test:** `WordConstructsTest.equationFusesNoNumbers`.
