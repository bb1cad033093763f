# After an undone paste, a paste took a restored step out of its section

- **Found by:** an independent tester (a model).
- **Symptom:** Cut, paste and Ctrl+Z; the step then returned to its section by a colleague's restore or another tab's undo. A paste in another section moved it, with no notice. So did a paste after a redo of the cut that the peer had skipped.
- **Cause:** A regression of [resuming a cut](paste-after-undo-copies-cut.md). The key alone marked the nodes as deleted again, and nothing cleared that mark.
- **Fix:** A cut is resumed only if the tab's own paste, undo or redo made every edit that restored its nodes, the peer has neither skipped nor refused the revert, and no events were missed since. Otherwise the paste copies.
- **Test:** “a paste copies the cut step that is live after…” in `web/tests/page/cut-identity.spec.ts`.
