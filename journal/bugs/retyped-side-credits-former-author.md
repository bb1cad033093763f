# A retyped side was credited to the author of the value that it replaced

- **Found by:** an independent tester (a model).
- **Symptom:** 55 and 60 conflict, and a third author retypes the shown 60 as 75. The conflict said that the author of 60 wrote 75.
- **Cause:** The shown side is credited to the `winner` of its entry, and the state did not tell whether another site's characters in the range preceded or followed that.
- **Fix:** The first change of a shown side by another author writes a record (`SideTypists`). The side names the latest typist whose characters or removal it still has, so an undo needs no step of its own. The base of a conflict is still found from the concurrent edits.
- **Rejected on paper:** A new `winner` would no longer match the closed copies of the side. Tombstones show a replacement, but no insertion.
- **Cost:** One entry for each change of the typist; a side keeps four.
- **Test:** `SideTypistTest`.
