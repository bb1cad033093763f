# Commands dropped footnotes, reused warnings and conditions

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** Superscript off deleted a footnote. Backspace deleted a step with a reused warning. A join dropped a condition, and
  a heading in a list its numbering.
- **Cause:** Each command read only roles and stored text.
- **Fix:** An object is no format, reused content is content, a join across conditions is refused, and the second list keeps the
  attributes.
- **Test:** `web/tests/page/imported-markup.spec.ts`.
