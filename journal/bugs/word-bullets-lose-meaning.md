# The bullets ✓ and ✗ became one bullet

- **Found by:** an independent tester (a model).
- **Symptom:** A prohibition read as an instruction.
- **Cause:** Only a bullet of several letters was kept.
- **Fix:** Every bullet but a known plain one starts the text of its item.
- **Test:** `WordConstructsTest.bulletWithAMeaningIsKept`.
