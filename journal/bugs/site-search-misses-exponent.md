# The site's search missed 10⁵

- **Found by:** an independent tester (a model).
- **Symptom:** "10^5" was found, but not "10⁵". A stored "2⁸" was indexed as 28.
- **Cause:** Folding turned a superscript digit into a plain one.
- **Fix:** The index and the query put "^" before the superscript digits of a number.
- **Test:** `site.spec.ts`, "search finds an exponent that is typed as a superscript digit".
