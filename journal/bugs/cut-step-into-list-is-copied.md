# A cut step that was pasted into a numbered list silently lost the references to it

- **Found by:** an independent tester (a model).
- **Symptom:** A reference read "[missing: drain]".
- **Cause:** No operation changes the type of a node, so the paste inserts a copy.
- **Fix:** A notice says that the text was copied and that references stay with the original. The step still does not move.
- **Test:** `clipboard-meaning.spec.ts`.
