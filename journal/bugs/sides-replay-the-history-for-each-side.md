# The sides of a conflict took a minute

- **Found by:** an independent tester (a model).
- **Symptom:** On a manual that 150 peers had written, the sides of one conflict took 41 s, and the export with whole sides 50 s.
- **Cause:** Each side with `[…]` or two adjacent digits decoded and replayed the whole history of its paragraph, with all stored merges.
- **Fix:** The edits are decoded once, without the entries that only a merge reads. A side starts from a copy of the longest prefix that its head covers (`HeadVersions`).
- **Test:** `ContendedCostTest`: `SIDES_OF_A_LONG_HISTORY`.
