# A paste misread the markup of Word and Excel

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** Overflowing text became a merged cell, an automatic "WARNING:" a bullet, and a comment body text. Invisible digits
  were kept, two kinds of exponent were flattened, and a picture in VML was left out without the notice.
- **Cause:** The parser did not read those styles and elements.
- **Fix:** It does. A list marker with a word stays text.
- **Test:** `pasted-values.spec.ts`.
- **Cost and limits:** The HTML of the tests is model-written in the form of those programs, which were not available.
