# A copy that started or ended with a line break was pasted without it

- **Found by:** an independent tester (a model).
- **Symptom:** "25" and its line break, pasted before "40", gave "2540".
- **Cause:** The line without selected text was left out, and one fragment is pasted inline.
- **Fix:** The copy has an empty fragment for that line.
- **Test:** `clipboard-meaning.spec.ts`, `cut-and-paste.spec.ts`.
