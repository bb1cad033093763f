# Pasted cells repeated the condition of their row

**Found by** a model's review, as a lead. Two cells of a row with `product="C"`, pasted into a row with the same condition,
printed "M16 [product: C] 90 [product: C] [product: C]".

**Cause.** Each pasted block took over the conditions of its source cell and row, whatever the target already had.

**Fix.** The blocks take them over only if the target cell, row and row group lack one of them. If the target has only some,
all are still stated.

**Test.** `table-columns.spec.ts`, "cells of product C that are pasted into a row of product C".
