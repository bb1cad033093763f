# A PDF with a drawing failed without system fonts

- **Found by:** an independent tester (a model).
- **Symptom:** `ExceptionInInitializerError` on a minimal server.
- **Cause:** Batik starts AWT's font manager, which asked fontconfig.
- **Fix:** On Linux the renderer gives AWT an empty font configuration. It uses only the bundled fonts anyway.
- **Test:** `PdfFontsTest`.
