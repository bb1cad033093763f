# Properties table shifts cells

Found by an independent formats tester (a model). In HTML, a `property` without `proptype` was shifted left.

**Cause.** Cells were written by position.

**Fix.** `Grids` assigns their columns by name.

**Test.** `TableModelTest.propertyCellsStandInTheColumnsOfTheirNames`.
