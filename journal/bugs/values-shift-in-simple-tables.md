# Values were dropped or shifted in tables other than CALS

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** A paste dropped the values for cells that a row omits. Enter or Backspace in a segmented list put 40 under "Dry".
  A row could move above `sthead`.
- **Cause:** The commands assumed a complete grid, and took `seg` and `member` for paragraphs.
- **Fix:** Such a paste is refused with a notice. `isListCell` nodes are neither split, joined nor removed by typing. A row stops at the heading row.
- **Test:** `imported-blocks.spec.ts`.
- **Cost:** The editor cannot add an omitted cell to such a row, and Enter adds no member to a list with columns.
- **Later finds:** An independent tester of the fix (a model) found that a copy dropped empty values, and that Enter and pasted lines fused two.
  Enter now selects the next value, and several lines are refused with a notice.
- **Failed attempt:** Overwriting one value with each line erased or shifted values in four ways, as a further tester (a model) showed.
