# A PDF hid an accent inside a capital

- **Found by:** an independent tester (a model).
- **Symptom:** Q with a combining dot, a heat flow, was printed as Q.
- **Cause:** The fonts draw a combining accent at the height of a short letter.
- **Fix:** It is raised above any other letter, and above an earlier accent.
- **Test:** `PdfExportTest.raisesAnAccentAboveATallLetter`.
