# An exchange file was refused as invalid during a burst of typing

- **Found by:** an independent tester (a model).
- **Symptom:** The import failed and skipped the pictures, if the file changed the paragraph in which someone typed.
- **Cause:** The burst deferred the edits, and the importer took their absence from the document for a refusal.
- **Fix:** The importer waits for the deferred edits before it checks a version, also that of the predecessors.
- **Test:** `ExchangeFileTest.importWaitsForTheBurstThatHoldsANodeOfItsEdits`.
