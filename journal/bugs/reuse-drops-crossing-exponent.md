# A reuse dropped an exponent that crossed the phrase's end

- **Found by:** a browser test of another fix.
- **Symptom:** After typing on at the end of a reused "m⁻⁴", each reuse read "m-4".
- **Cause:** The superscript continued beyond the phrase, and a reuse showed only the marks that lay wholly within it.
- **Fix:** A mark that crosses an end of the phrase is clipped to it.
- **Test:** `retyped-values.spec.ts`, "a number after a corrected code or exponent stays out of it".
