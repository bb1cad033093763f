# Three fixes of the Word import caused new faults

- **Found by:** an independent tester (a model), who read the fixes of this release.
- **Symptom:** An added footnote repeated a fixed number, "Redo Step 2" made its procedure a list, and a µ of the Symbol font became a capital.
- **Cause:** The count ignored fixed numbers, any unlisted word before a reference counted as a noun, and capitals were made before the font was decoded.
- **Fix:** Counted footnotes start after the highest fixed number of their section, a stored "Step" decides, and the font is decoded first. Two fixed numbers of different files can still be equal in one section; each note is printed under its own paragraph.
- **Test:** `WordConstructsTest.countedFootnoteTakesNoFixedNumber`, `referenceThatSaysStepKeepsItsProcedure`, and `WordPropertiesTest`.
