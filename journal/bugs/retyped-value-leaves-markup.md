# A retyped value left its unit, tolerance or id

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** Erasing the 20 of "20 ±2" and typing 25 gave "±252". Correcting a reused 120 to 320 made each reuse 20.
- **Cause:** A mark vanishes with its last character, and only marks with generated words were extended.
- **Fix:** The editor remembers the marks of the value that the previous input changed, and also extends marks with an id.
- **Test:** `web/tests/page/imported-markup.spec.ts`.
