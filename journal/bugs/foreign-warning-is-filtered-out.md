# A Norwegian or German warning was omitted with its step

- **Found by:** an independent tester (a model).
- **Symptom:** “ADVARSEL: …” was missing from another hull's copy.
- **Cause:** Only English signal words were known, and the import dropped the border.
- **Fix:** `SignalWords` has the words of other languages. A box without a known word counts as a warning, and is reported.
- **Test:** `WarningsTest`, `WarningAndHullPropertiesTest`.
