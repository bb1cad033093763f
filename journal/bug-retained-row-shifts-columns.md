# Retained row shifts columns

Found by an independent formats tester (a model). The value in a retained row stood under another column in XML, in a
simple table, and after an import of JSON Lines.

**Cause.** One notice took the position of several deleted cells, and only CALS tables had a grid.

**Fix.** `Grids` reads every table model, and XML keeps a cell for each column. JSON Lines with `scope=all`
has the new field `column`. A first attempt also wrote it for the visible manual, except in releases. A release then no
longer had the bytes of the export just before it, and stored releases forbid changing those. So the import of that
scope only marks the cell, and `TableModelTest` has an expected failure for it.

**Test.** `TableModelTest.valueInARetainedRowKeepsItsColumn`.
