# A selection from an unloaded step started at the first loaded one

- **Found by:** an independent tester (a model).
- **Symptom:** After a click, scrolling and `Shift`+click, `Tab` indented only the loaded part of the steps.
- **Cause:** The view has no position for an unloaded anchor, and the editor adopted the anchor that the view had instead.
- **Fix:** An extension of the selection keeps its anchor. A move, indent, format, copy or deletion of such a selection is refused.
- **Test:** `long-lists.spec.ts`.
