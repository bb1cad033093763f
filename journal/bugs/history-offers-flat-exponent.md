# History offered 104 as a version of 10⁴

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** Each typed digit of an exponent added a version without its mark, which could be restored.
- **Cause:** The editor sent a key and its mark as two edits.
- **Fix:** A splice carries the marks of its text.
- **Test:** `retyped-values.spec.ts`, "a key and its marks are one edit".
