# The column heading “Danger” became a warning

- **Found by:** an independent tester (a model).
- **Symptom:** The table's rows were not filtered, and the next procedure started with an empty warning.
- **Cause:** Any bare signal word in a cell was a warning.
- **Fix:** `SignalWords.isTableValue` serves both the import and `Warnings`, so earlier imports are read likewise.
- **Test:** `WarningsTest.columnHeadingOrValueIsNoWarning`.
