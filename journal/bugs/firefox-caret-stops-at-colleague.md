# In Firefox, caret keys stopped at a colleague's caret

- **Found by** the Firefox run of `caret.spec.ts`, which then left that test out.
- **Symptom.** Beside a colleague's caret, Ctrl+Right stopped inside a number, Shift+Right selected nothing, and Home went to the previous line.
- **Cause.** The caret and its name were generated content of a span in the editable text, which Firefox treats as a stop.
  Most of the test's differences had another cause: its window was not the active one.
- **Fix.** `CaretOverlay` draws both outside the text. An unstyled span around one character still misled Home at the start of a line, so that is gone too.
- **Test.** `caret.spec.ts`, which now runs in Firefox too.
