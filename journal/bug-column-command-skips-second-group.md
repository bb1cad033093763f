# A column command left the second group of a table

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** A table had two `tgroup`s under one row of headings. After a column move, the values of the second were under the wrong headings.
- **Cause:** A command acts on one `tgroup`.
- **Fix:** The editor repeats it for each group that has no headings and as many columns. Each is an edit of its own, and one undo reverts all.
- **Test:** `imported-blocks.spec.ts`.
