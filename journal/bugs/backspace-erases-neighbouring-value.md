# Backspace ran on into the previous cell or step

- **Found by** an independent tester (a model).
- **Symptom.** Six Backspaces after "M12" left "N" of the neighbouring "Nut". Two at the start of a paragraph turned the preceding step's 125 into 12.
- **Cause.** Where it could not join, Backspace moved the caret to the end of the previous field.
- **Fix.** The caret stays, with a notice. It still leaves an empty block, which the key visibly deletes.
- **Test.** `field-boundaries.spec.ts`, for a title, cells, a step and a warning.
