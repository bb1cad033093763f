# The undo of a closed tab cut a number

- **Found by:** an independent tester (a model), as a lead.
- **Symptom:** "12" of "1250" was saved, the rest and Ctrl+Z were queued, and the tab was reloaded. The manual said 12, and a notice said that the undo had not taken effect.
- **Cause:** The adopting tab knew only the edits that it sent itself, and undid those.
- **Fix:** Such an undo does nothing, as the notice says.
- **Test:** `web/tests/shell/undo-order.spec.ts`.
