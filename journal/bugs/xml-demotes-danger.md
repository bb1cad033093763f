# A danger became a warning in DocBook

- **Found by:** an independent tester (a model).
- **Symptom:** Only `remap`, which is not printed, had the level.
- **Cause:** DocBook 5.0 has no `danger`, and the repair only renamed it.
- **Fix:** The warning starts with the word “Danger”.
- **Test:** `WarningsTest.dangerKeepsItsLevelInDocBook`.
