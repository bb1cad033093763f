# A section was exported and viewed without its chapter's warning

- **Found by:** an independent tester (a model).
- **Symptom:** A section or DITA task that was exported alone, or read in a release, lacked it. A procedure lacked a paragraph “WARNING: …”.
- **Cause:** `PrecedingWarnings` stopped at an exported section and tested only the type; the view never called it.
- **Fix:** All use `Warnings`. XML puts the warnings at the start of the section's content.
- **Test:** `WarningAndHullPropertiesTest`.
- **Cost:** The view of a section reads what precedes it directly in its ancestors.
