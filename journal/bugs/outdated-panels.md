# Panels and dialogs said something that was no longer true

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** "You are up to date" stayed after an edit. Conflict cards kept old text, and called a deleted step "shown now".
  Edits and the draft view were old. A release missed a new conflict, and an export the unsaved text or the chosen procedure.
- **Cause:** Each was read once.
- **Fix:** They are read again after edits; a card only after one of its nodes. The release asks again, and the export says what
  is missing.
- **Test:** `web/tests/shell/panels.spec.ts`.
- **Cost and limits:** An open Edits panel or draft view repeats its request, idle for eight times its duration, up to 10 s.
