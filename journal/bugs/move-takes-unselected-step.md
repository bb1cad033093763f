# A move also took the step at whose start the selection ended

- **Found by:** an independent tester (a model).
- **Symptom:** With only One selected by `Shift+Down`, `Alt+Down` gave Three, One, Two.
- **Cause:** The block at the selection's end counted even at offset 0.
- **Fix:** A move or an indent first removes that line break from the selection.
- **Test:** `clipboard-meaning.spec.ts`.
