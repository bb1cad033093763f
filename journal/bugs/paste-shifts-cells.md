# Pasted cells landed in another row or column

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** Ditto marks joined two rows; `rowspan=0` and hidden cells shifted columns; a hidden row erased one.
- **Cause:** Quotes were read as CSV quoting, and the layout differed from a browser's.
- **Fix:** A quote that is alone in its field is text. Hidden rows and cells have no slot, and a span ends with its group.
- **Test:** `web/tests/page/pasted-values.spec.ts`.
