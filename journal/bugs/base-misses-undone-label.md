# A base missed the undo of a first label

- **Found by:** an independent tester (a model).
- **Symptom:** A replacement applied to a step whose label had been undone since its preview.
- **Cause:** Such an undo, like the removal of an attribute, adds only a retraction, which `UnseenChanges` did not read.
- **Fix:** A retraction counts as a change.
- **Test:** `ValueUndoPropertiesTest.undoOfAFirstLabelIsAnUnseenChange`.
