# Deleting a column of a long table took a colleague's unseen value

- **Found by:** a developer (a model), as the remainder of [an earlier fix](queued-table-command-ignores-base.md).
- **Symptom:** "Delete column" waited in the browser while a colleague changed a cell of that column. The new value went to the memory area, with no conflict.
- **Cause:** A page's version has only the sites of its loaded nodes, so the command on a partly loaded table had no `base`.
- **Fix:** It takes the version that the peer has announced to the tab, as "Delete table" does.
- **Test:** "a queued column deletion in a partly loaded table …" in `seen-state.spec.ts`.
