# A redo and a concurrent revert leave a column without its heading

- **Found by:** a model, as a lead that a scenario test confirmed.
- **Symptom:** One engineer undoes and redoes a column deletion while another reverts it. The column is shown empty, with no heading and no conflict. If the revert has divided a merged cell around a new row, the copied value is shown without a heading.
- **Cause:** The revert retracted the table's deletion attribute, and so its redone value, but withdrew only the entries' first markers.
- **Fix:** That attribute [has no retraction](../merged-cells.md), so the column stays deleted. A copy that retains it is a conflict.
- **Test:** `DeletedColumnTest`.
