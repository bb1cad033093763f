# A redo and a concurrent revert leave a column without its heading

- **Found by:** a model, as a lead that a scenario test confirmed.
- **Symptom:** One engineer undoes and redoes a column deletion while another reverts it. The column is shown empty, with no heading and no conflict. If the revert has divided a merged cell around a new row, the copied value is shown without a heading.
- **Cause:** Probably the table's deletion attribute and the entries merge separately: the revert decides the first, and the redo the second.
- **Open.** No fix was attempted.
- **Test:** `KnownRevertFaultsTest.redoAndConcurrentRevertLeaveNoColumnWithoutItsHeading` and `redoAndConcurrentRevertLeaveNoCopiedValueWithoutItsHeading`, expected to fail.
