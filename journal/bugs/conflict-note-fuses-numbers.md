# Conflict note fuses numbers

Found by an independent formats tester (a model). A conflict note quoted "130 ±2" as “1302”.

**Cause.** `Conflict.Side` had no marks.

**Fix.** It has them, and the note keeps them. JSON Lines has them in `sides`. A release of format 2 must keep its bytes, so its
import gives a side the marks of the shown text that it aligns with.

**Test.** `ConflictExportTest.hiddenSideKeepsItsExponent`, `jsonLinesKeepAnExponentThatOnlyTheHiddenSideHas`.
