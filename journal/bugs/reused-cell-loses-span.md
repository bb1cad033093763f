# A reused DITA cell lost its span

- **Found by:** an independent tester (a model).
- **Symptom:** The next value stood under another heading.
- **Cause:** A table is laid out by the attributes of its own cells.
- **Fix:** The import copies the spans of the target of `conref`, so that editing and printing agree.
- **Test:** `ReuseTest.reusedCellHasTheSpanOfItsSource`.
- **Cost:** It does not cover `conkeyref`, a chain of references or earlier imports.
