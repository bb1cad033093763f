# Merging cells deleted a reused value

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** Merge right deleted a DITA `<entry conref>` that showed 18, and 25 stood under both headings.
- **Cause:** An entry without text or children counted as empty. For the same reason it did not retain a concurrently deleted column.
- **Fix:** `conref` and `conkeyref` are content (`TableSource.isEmpty`), except in a release of format 2.
- **Test:** `ReusedCellTest`.
