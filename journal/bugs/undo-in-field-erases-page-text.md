# Ctrl+Z in a comment field erased text of the manual

- **Found by:** an independent tester (a model).
- **Symptom:** One Ctrl+Z more than the field had entries undid the page's last typing, also behind a modal dialog.
- **Cause:** Chromium has one undo stack for the frame, and then sends `historyUndo` to the editor, which did not check the focus.
- **Fix:** The editor ignores that event unless it has the focus. An undo of typing from a panel or the outline, whose text may be out of sight, now has a notice.
- **Test:** `web/tests/shell/undo-order.spec.ts`.
