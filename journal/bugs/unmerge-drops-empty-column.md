# Unmerging a cell dropped an empty last column

- **Found by:** the intention checker's rule for local table commands, at `tables` seed 3316.
- **Symptom:** A plain table lost its last column when the only cell that covered it was unmerged. No value was lost.
- **Cause:** The entries of a plain table define its columns. Merging deletes the covered empty entries, and unmerging added none.
- **Fix:** `planSetSpans` inserts an empty entry into each released column that no other cell covers.
- **Test:** `UnmergedCellTest`, which failed before the fix, and that seed.
