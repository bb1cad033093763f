# The editor refused some pastes and outdents

- **Found by:** a developer (a model). Each refusal had replaced a loss that testers found.
- **Symptom:** A paste was refused if a row of a table other than CALS omitted a cell for one of the values.
- **Cause:** Only the peer's CALS layout has placeholders for missing cells.
- **Fix:** The paste appends the entry if it is the row's only missing one, in the last column.
- **Still refused,** with a notice, and with the manual and the selection unchanged:
  - Any other omitted entry. Its position is its column, so a colleague's concurrent entry would shift it under another heading.
  - Several lines in a list with columns. They can mean a row or a column, and joined into one cell they fuse numbers.
  - An outdent of a conditional item with content after it. To keep its order, that content must become the item's, and so conditional.
- **Test:** `imported-blocks.spec.ts`.
