# A number in a title fused with a colleague's

- **Found by:** an independent tester (a model).
- **Symptom:** Ann began to type 1250 just as Ben's 40 arrived at her caret, which gave "Pump 125040" with no conflict.
- **Cause:** Junctions were recorded by character identities, which a label lacks.
- **Fix:** In a label, a junction is a change of the word beside the caret. No burst holds a title, so every deletion key there is refused for those 3 s, with a notice.
- **Test:** `junctions.spec.ts`, "in a title that has just become".
