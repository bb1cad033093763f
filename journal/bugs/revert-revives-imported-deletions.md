# A revert by time restored content that was imported as deleted

- **Found by:** an independent tester (a model).
- **Symptom:** `keel undo --since` with a time before the creation showed obsolete steps.
- **Cause:** The import deletes that content in a second edit, which did not count as the creation.
- **Fix:** An edit of the creating site that has no author counts as the creation, also in existing manuals.
- **Test:** `PartialUndoTest.deletionsOfAnImportCannotBeReverted`.
