# A text conflict in a deleted paragraph had no sides

- **Found by:** two independent testers (models).
- **Symptom:** `/sides` and `/combination` of a listed conflict returned 404.
- **Cause:** They searched only the conflicts of visible nodes.
- **Fix:** They search those of the node in any state.
- **Test:** `ConflictCombinationApiTest.conflictInADeletedParagraphHasSidesAndACombination`.
