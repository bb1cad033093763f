# Reverting both of two concurrent changes left no value

- **Found by:** a seeded property test.
- **Symptom:** After the reverts of two concurrent changes of an attribute, the node had no such attribute.
- **Cause:** The replay reached the second change after the first had removed the earlier value, so its inverse restored nothing.
- **Fix:** `InverseRecorder` counts the values that an edit removes, also if a concurrent edit has removed, retracted or restored them.
- **Test:** `ValueUndoPropertiesTest`.
