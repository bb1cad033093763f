# Alt+Enter split the body of a topic or data module

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** The export had two `description` elements, and no section appeared. Move up across a topic's end silently did
  nothing.
- **Cause:** The stored parent has no row.
- **Fix:** Both are refused with a notice.
- **Test:** `web/tests/page/imported-markup.spec.ts`.
