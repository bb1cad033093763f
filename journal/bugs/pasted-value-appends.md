# A pasted value was appended to a cell's number

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** "30 " into 25 gave "2530 ".
- **Cause:** The pattern of a value had no trailing space, tolerance or fraction.
- **Fix:** It has them.
- **Test:** `web/tests/page/pasted-values.spec.ts`.
