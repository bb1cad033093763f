# An input method garbled or unformatted text

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** Composing in bold text gave "한open글". A click that ended a composition turned 10⁴ in the clicked paragraph into
  104.
- **Cause:** The mark had no parse rule, so ProseMirror reported the whole run as retyped. The formats were applied up to the
  caret, which the click had moved.
- **Fix:** Marks have a parse rule, and a composition records its own end.
- **Test:** `web/tests/page/input.spec.ts`, through DevTools; no input method of an operating system was run.
