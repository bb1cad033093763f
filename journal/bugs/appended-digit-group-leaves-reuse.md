# A group of digits that was appended to a reused number stayed out of it

- **Found by:** a developer (a model), from a lead.
- **Symptom:** " 000" was typed after a reused 150. The source read 150 000, and each reuse 150.
- **Cause:** A space continued only a number that had just been changed, as it usually starts other text.
- **Fix:** A group that starts with 0 continues any number. Another group can be a number of its own, as in "VG 32 100 l", and stays out.
- **Test:** `retyped-values.spec.ts`.
