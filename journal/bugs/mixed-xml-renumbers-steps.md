# An S1000D procedure gained a step in DocBook and DITA

- **Found by:** an independent tester (a model).
- **Symptom:** It had an empty step, and “Step 1.2” named none.
- **Cause:** `procedure` and `mainProcedure` both became a list, and a translated reference became fixed text.
- **Fix:** Only the inner one is a list. A reference to a step stays a reference, so it has the number of the file.
- **Test:** `MixedContentExportTest.referenceNamesTheNumberThatAnS1000dStepHasInTheExport`.
- **Cost:** Substeps read 1.a in the XML, and 1.1 in the manual.
