# A large manual had no PDF

- **Found by:** an independent tester (a model).
- **Symptom:** The export failed for 100,000 of the characters <, > and &, or sections 100 deep, and omitted a drawing with 3,000 entity references.
- **Cause:** The renderer's XML parsers had the JDK's default limits.
- **Fix:** The limits are set once for its process. They still end the expansion of nested entities.
- **Test:** `PdfExportTest.printsASourceAndAPictureBeyondTheParsersDefaultLimits`.
