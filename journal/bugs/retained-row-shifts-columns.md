# Retained row shifts columns

- **Found by** an independent formats tester (a model).
- **Showed as** the value of a retained row under another column: in XML, in a simple table, and after an import of JSON Lines.
- **Cause.** One notice took the position of several deleted cells, only CALS tables had a grid, and JSON Lines lacked the deleted
  cells.
- **Fix.** `Grids` reads every table model, and XML keeps a cell for each column. JSON Lines has `column` and `emptyColumnCount`,
  also below the row span of a deleted cell. A first attempt omitted them from all releases, which then differed from the export
  just before. Only a release of format 2 omits them now; its import marks the cell.
- **Test.** `TableModelTest.valueInARetainedRowKeepsItsColumn`, `visibleManualInJsonLinesKeepsTheColumnsOfARetainedRow`,
  `jsonLinesKeepColumnsBesideARowSpanAndMarkRetainedContent`.
- **Cost and limits.** Keel 0.2.0 refuses a file with these fields. The hash of a release with a retained row depends on `Grid`.
