# A paste or Enter inside a warning separated its text from its identity

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** After a paste, a copy of the tail kept 90 beside a colleague's 60. After Enter, each reuse showed only the first
  sentence.
- **Cause:** The paste retyped the tail in a new node, and Enter gave it to a second warning.
- **Fix:** The tail is split off, moved into the warning and joined to a new paragraph, so its characters stay the same. Enter
  does that in a warning with an id.
- **Test:** `web/tests/page/pasted-values.spec.ts` and `web/tests/page/imported-markup.spec.ts`.
- **Cost and limits:** The same steps failed in a cell, as the split briefly adds an entry to the row. Paragraphs that are pasted
  into a cell's text now follow that text.
