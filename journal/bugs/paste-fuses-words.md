# A paste fused numbers that its source showed apart

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** "4 " before "12 mm" gave "412 mm"; so did `br` in `pre`, `hr`, `summary`, a vertical tab and a picture between
  digits.
- **Cause:** The parser trimmed fragments, and knew too few separators.
- **Fix:** The plain text gives a fragment its outer spaces. Each block element or `display` separates, and a picture inside a
  word leaves its name.
- **Test:** `web/tests/page/pasted-values.spec.ts`.
