# A triple-clicked paragraph was copied without its hull mark or deletion flag

- **Found by:** an independent tester (a model).
- **Symptom:** The pasted text applied to all hulls, or a withdrawn value became valid.
- **Cause:** A selection in one field was always copied as plain text.
- **Fix:** A whole line takes its conditions along, and is pasted as a block unless they already apply at the caret.
- **Test:** `clipboard-meaning.spec.ts`.
