# A new section made an S1000D publication invalid

- **Symptom:** "New section" wrote a `levelledPara` into a `pm` or `pmEntry`, or a `pmEntry` with a `title` and a `para`.
- **Cause:** The outline knew the section types of a data module only, and the export wrote every new label as `title`.
- **Fix:** The outline adds a `pmEntry` without a paragraph, inside the publication's `content`, and refuses a second `pm`. The export writes its label as `pmEntryTitle`, or the entry as a comment while it lists nothing.
- **Rejected:** Refusing the command would leave no way to add a chapter and move modules into it.
- **Tests:** `data-modules.spec.ts` and `S1000dModuleTest.newEntryIsACommentUntilItListsAModule`. They check element names; no S1000D schema is used.
- **Later:** Text directly in an entry was exported there, although S1000D has no element for it. It is now a comment, since a new module would need a code
  (`paragraphInAnEntryIsNotExportedAsItsChild`). An S1000D viewer does not show it.
