# After Enter in a reused paragraph, its reuses showed only the first half

- **Found by:** a developer (a model), by reading; then reproduced in the browser.
- **Symptom:** "Hot. Isolate." became "Hot." wherever a DITA content reference named it. So did a reused phrase.
- **Cause:** Only the first part keeps the XML id.
- **Fix:** A split gives the new part `keel-split-from`, and a reference also shows the siblings that have it.
- **Test:** `SplitReuseTest`; `imported-markup.spec.ts`, "Enter in a reused paragraph …".
- **Cost and limits:** An XML export writes out the content of such a reference. Resolving a reference reads its target's siblings
  once. A part that is moved to another parent, or that an earlier release split off, is not reused. Deriving the parts from the
  text's boundaries was rejected on paper, because JSON Lines does not keep those.
- **Later finds:** An independent tester (a model) found that a line added above a later part was not reused; it now gets the
  attribute. The same tester found that the later part of a reused phrase lost its marks, so m³ read m3. It was appended as a string,
  and now keeps its spans (`reuseKeepsTheExponentOfASplitOffPart`).
