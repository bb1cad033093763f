# A covered cell advanced the automatic numbers

- **Found by:** an independent tester (a model).
- **Symptom:** Steps 1 and 2 became 1 and 3.
- **Cause:** A cell was read before its position was known.
- **Fix:** Cells are placed first, and a covered one is not read. A row that is short by its spans is placed by its widths, or reported.
- **Test:** `WordConstructsTest.coveredCellIsNotCounted`, `cellThatIsWideOnlyByItsWidthSpansItsColumns`.
