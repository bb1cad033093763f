# Reused table rows lose spans

Found by an independent formats tester (a model). Reused rows lost their spans, so values shifted.

**Cause.** They were looked up in the grid of the referring table.

**Fix.** They use the grid of their own.

**Test.** `TableModelTest.reusedRowsKeepTheirSpans`.
