# The Hulls dialog marked less than the author meant

- **Found by:** an independent tester (a model).
- **Symptom:** Of three selected steps, only the last was marked. Of a step that starts with a caution, only the paragraph was, which left a bare number.
- **Cause:** The dialog read only the caret, and recognized a step by its first words.
- **Fix:** It refuses a selection of several blocks, and the peer says which block starts a step. An emptied step gets the notice.
- **Test:** `hulls.spec.ts`, `HullFilterTest.omissionLeavesNoBareNumberAndRenumbersNoContinuedList`.
