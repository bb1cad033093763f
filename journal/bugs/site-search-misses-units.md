# The site's search missed superscript units and full-width text

- **Found by:** an independent tester (a model).
- **Symptom:** "m³/h" and "ＡＢＣ１２３" found nothing.
- **Cause:** The pattern allowed only spaces between a letter and a digit, and the tokens and folding ended before the full-width forms.
- **Fix:** A digit after a letter may be a script, and folding covers the whole Basic Multilingual Plane.
- **Test:** `site.spec.ts`, "search finds superscript units and full-width text".
