# An edit that a burst of typing had deferred got no receipt

- **Found by:** an independent tester (a model).
- **Symptom:** After the laptop had left, `keel holders` said "not confirmed" for an edit that it had stored for 15 s.
- **Cause:** A receipt was due when the published version changed. That includes deferred edits, but the receipt's counters do not, and their later merge changed nothing.
- **Fix:** A receipt is also due when the document's version changes.
- **Test:** `HoldingsTest.deferredEditGetsAReceiptOnceItIsMerged`.
