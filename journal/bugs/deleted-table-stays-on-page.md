# Deleted content stayed on the page after the caret had left it

- **Found by:** the random test with three users, seed 129.
- **Symptom:** The page had a deleted section and table that the export lacked.
- **Cause:** The page was read again only if the caret's previous node was deleted, but the placeholder of a cell without an entry
  counts as live.
- **Fix:** It is read again if it has any deleted node.
- **Test:** `seen-state.spec.ts`, "a deleted table leaves the page …".
