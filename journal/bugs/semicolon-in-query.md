# A semicolon cut a query value short

- **Found by:** an independent reviewer of the code (a model).
- **Symptom:** `release=Rev B; corrected` exported `Rev B`.
- **Cause:** Netty's decoder takes `;` for a separator by default.
- **Fix:** It is an ordinary character.
- **Test:** `HttpProtocolTest.semicolonIsPartOfAQueryValue`.
