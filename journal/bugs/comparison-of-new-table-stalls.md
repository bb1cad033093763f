# A comparison was quadratic in the rows of a new table

- **Found by:** an independent tester of limits (a model).
- **Symptom:** 40,000 rows gave no reply within 30 s of CPU time.
- **Cause:** The snapshot decoded the child list of the table for each row.
- **Fix:** It caches nodes with many children.
- **Test:** `ComparisonTest.allocationIsLinearInTheRowsOfANewTable`.
