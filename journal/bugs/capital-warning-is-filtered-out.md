# A warning in capitals was omitted with its step

- **Found by:** an independent tester (a model).
- **Symptom:** “DANGER 440 V” and “WARNING. …” were plain paragraphs, and missing from another hull's copy.
- **Cause:** `SignalWords` wanted a colon, or a capital and a small letter next.
- **Fix:** A word in capitals counts whatever follows it, and so does a full stop. In a Word box, any first signal word counts.
- **Test:** `WarningsTest.signalWordHasALevel`, `WarningAndHullPropertiesTest`.
- **Cost:** “WARNING LAMP IS LIT” also counts, so it is kept with its mark.
