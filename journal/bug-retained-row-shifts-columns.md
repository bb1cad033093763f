# Retained row shifts columns

Found by an independent formats tester (a model). The value in a retained row stood under another column in XML, in a
simple table, and after an import of JSON Lines.

**Cause.** One notice took the position of several deleted cells, and only CALS tables had a grid.

**Fix.** `Grids` reads every table model, and XML keeps a cell for each column. JSON Lines has the new field `column`.
The export of a release must keep its bytes, so its import marks the cell instead.

**Test.** `TableModelTest.valueInARetainedRowKeepsItsColumn`.
