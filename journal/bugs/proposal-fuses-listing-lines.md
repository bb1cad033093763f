# A proposal fused two lines of a listing

- **Found by:** an independent tester (a model).
- **Symptom:** A replacement of two lines turned "10" and "20" into "1020".
- **Cause:** The quote was put into an `input`, which strips line breaks.
- **Fix:** A quote with a line break gets a `textarea`.
- **Test:** `web/tests/shell/comment-input.spec.ts`.
