# A value was printed over the next cell of a PDF

- **Found by:** an independent tester (a model).
- **Symptom:** "Min .002" reached into "125 Nm", which then read 225. A longer row of such values failed the whole export.
- **Cause:** Widths were measured as if a line could wrap at every space, but FOP never wraps before ".", "/" or ",".
- **Fix:** `WordWidth` asks FOP's line breaker, and a zero-width space allows the wrap that it would forbid.
- **Test:** `PdfExportTest.noValueReachesIntoTheNextCell`, with seeded punctuation.
