# Reverts of two concurrent row insertions shifted values under other headings

- **Found by:** an independent tester (a model).
- **Symptom:** Two peers each reverted the other's command in a table without pins. A merged cell then lost its span.
- **Cause:** Both commands wrote the same pin. A replay took the one that its peer had stored second for a change, and reverted it.
- **Fix:** An attribute counts as seen only if the edit removes a value of it.
- **Test:** `PartialUndoTest.revertsOfConcurrentCommandsKeepTheirPins`.
