# A mark that spanned a paragraph break captured text inserted there

- **Found by:** an independent tester of the editor (a model), with random keys.
- **Symptom:** Pasted plain text became italic when it was saved. Under a superscript it was raised.
- **Cause:** A split leaves one mark over both parts, and new keys at the break lie inside it.
- **Fix:** A splice that inserts at a break first divides such marks.
- **Test:** `SplitMarkTest`.
- **Cost and limits:** The end of the paragraph is taken from its current text, so a stale splice can miss it. The first attempt
  opened the splice's revision instead, and failed `LiveTypingTest`.
