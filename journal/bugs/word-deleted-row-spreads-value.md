# A deleted row gave its merged rows the value above

- **Found by:** an independent tester (a model).
- **Symptom:** After the accepted deletion of the first row of "80 Nm", its other rows had 25 Nm.
- **Cause:** The row that started the merge was removed first, and a continuation joined any cell above it.
- **Fix:** A removed row still ends the merges that it does not continue, and only a merged cell can be continued. The rows that lose their value are reported.
- **Test:** `WordPropertiesTest.removedRowGivesNoRowTheValueOfAnother`.
