# Three histories of splits changed the hulls of a text without a conflict

- **Found by:** the intention checker, each in under 1 of 10,000 histories.
- **Test:** the seeds below, in `SideRangeSeedsTest`.

| Seed | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 1406314, 608822 | The first part of a split is marked, split and marked again, while someone undoes the first split. The second part took the first mark. | The first value owned the copy of that boundary, and the second mark removed it. | The part that keeps the value gets a copy (`BoundaryCopies.passEnds`). |
| 905264 | A part that lacks a concurrent mark is joined and separated again. Its conflict was closed, and the undo of its split gave it the mark. | A separation acknowledges all scopes of its host. | The join names the conflict, and its undo renews the scopes. |
| 509593 | One author restores a mark, while another removes it and splits the section. The content of the part lost the mark. | Neither part had a value, so they did not differ. | A part is also listed if the author of the scope saw a mark that its node has lost. |

Reopening the second as a `concurrent_condition` failed: a `concurrent_split` also arises between authors who see each edit, and those must get no `concurrent_condition`.
