# A row that was moved to another table swapped its values

- **Found by:** an independent tester (a model).
- **Symptom:** Length 60 and Torque 50 became Length 50 and Torque 60 under equal headings.
- **Cause:** Entries name or count the original columns of their table, and a column command gives those another order.
- **Fix:** The move of a row or row group to another table is refused if either table has had a column command. Mapping the columns would have to guess which ones correspond.
- **Test:** `RowMoveTest.rowMovesToAnotherTableOnlyIfNeitherHasHadAColumnCommand`.
