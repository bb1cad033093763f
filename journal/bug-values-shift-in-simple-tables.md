# Values were dropped or shifted in tables other than CALS

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** A paste dropped the values for cells that a row omits. Enter or Backspace in a segmented list put 40 under "Dry".
  A row could move above `sthead`.
- **Cause:** The commands assumed a complete grid, and took `seg` and `member` for paragraphs.
- **Fix:** Such a paste is refused with a notice. `isListCell` nodes are neither split, joined nor removed by typing. A row stops at the heading row.
- **Test:** `imported-blocks.spec.ts`.
- **Cost:** The editor cannot add an omitted cell to such a row, and Enter adds no member to a list with columns.
