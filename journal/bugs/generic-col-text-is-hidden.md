# Generic col text is hidden

Found by an independent formats tester (a model). Cells named `col` were missing from print and search.

**Cause.** The name alone hid them.

**Fix.** Such an element is hidden only while it holds no text.

**Test.** `TableModelTest.cellsNamedColArePrinted`.
