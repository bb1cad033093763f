# Commands had no result, or an unseen one, and said nothing

- **Found by:** an independent tester (a model).
- **Symptom:** The superscript key in a title gave "m2". Ctrl+Z in the text undid a move in the outline unseen. A refused drop, a file below the outline's rows and an import whose panel had closed showed nothing. A lost role gave a notice for every two keys. The outline missed typing in a title with a keyed name, a pasted row of `th` was a plain one, and twelve columns broke part numbers.
- **Cause:** These paths ended without a notice, or looked only at the common case: a row under the pointer, a row's own node, a `thead`.
- **Fix:** Each does what was meant, or shows one notice. A column is at least 110 pixels wide. The tour can be repeated.
- **Test:** `silent-commands.spec.ts`, and one test each in `file-import`, `exchange-files`, `people` and `demo.spec.ts`.
