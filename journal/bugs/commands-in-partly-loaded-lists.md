# Commands treated the loaded rows of a long table or list as all rows

- **Found by:** an independent tester (a model).
- **Symptom:** A column that was pasted at the heading of a scrolled table overwrote rows far below, and a long one overwrote the footer. `Alt+Up`, `Enter` or a paste at the first loaded step put content at the very top. Delete row and Bold skipped unloaded rows. None gave a notice.
- **Cause:** `getSiblingId` returns null both for no sibling and for an unloaded one, and a grid numbers the heading, the window and the footer consecutively.
- **Fix:** Each command calls a check of `loaded-range.ts` before its first change. It then loads the window at the caret and runs again, or changes nothing and says so. The cost: while the peer is stopped, a key that needs the row beyond the window is refused.
- **Test:** `loaded-range.spec.ts` runs each key, Bold, Delete row and a paste on a window and on the whole list, with seeded windows and selections; `long-lists.spec.ts`.
