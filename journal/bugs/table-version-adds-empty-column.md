# An earlier version of a table brought a deleted column back empty

- **Found by:** a tester (a model), as a lead.
- **Symptom:** After `keel revert TABLE`, a deleted column was shown without its heading and values.
- **Cause:** The attribute that deletes a column is on the table, but its entries are other nodes.
- **Fix:** The column stays deleted, as a row does. `keel undo` of the deletion brings it back whole.
- **Test:** `RestoredSpanTest.earlierVersionOfTheTableAddsNoEmptyColumn`.
