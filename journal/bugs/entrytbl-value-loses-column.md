# Entrytbl value loses column

Found by an independent tester of the clients (a model). A table in a cell, and a segmented list, printed as a stack of
values.

**Cause.** Neither had a rule.

**Fix.** The first is a table, and each segment has its title.

**Test.** `TableModelTest.tableInACellIsATable`, `FlatteningTest.markupKeepsItsMeaningInPrint`.
