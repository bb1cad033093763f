# A slowly typed word was published in parts

- **Found by:** the model that tightened the replaced tests.
- **Symptom:** With 5 s between the keys, "Check " and "Wait. " before "Torque to 50 Nm now" showed only "Wait.".
- **Cause:** A word counted as finished 15 s after its first key, so its fourth key was published and merged.
- **Fix:** That limit also needs 10 keys.
- **Test:** "two words before a sentence with a digit are both shown, with 5000 ms between their keys" in `typing-bursts.spec.ts`.
