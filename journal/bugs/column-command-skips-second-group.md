# A column command left the second group of a table

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** A table had two `tgroup`s under one row of headings. After a column move, the values of the second were under the wrong headings.
- **Cause:** A command acts on one `tgroup`.
- **Fix:** The editor repeats it for each group that has no headings and as many columns. Each is an edit of its own, and one undo reverts all.
- **Regression:** An independent tester of the fix (a model) found that one group could refuse a move while the other applied it. The editor now
  refuses a move at a merged cell of any group, and drops the remaining commands after a refusal by the peer.
- **Later:** If only a later group refused, the first had changed. One request now names all groups in `otherTables`, and is one edit.
- **Test:** `imported-blocks.spec.ts`.
