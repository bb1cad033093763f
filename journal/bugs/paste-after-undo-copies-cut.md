# A paste after an undone paste copied the cut

- **Found by:** an independent tester (a model).
- **Symptom:** Cut, paste, Ctrl+Z and paste made a copy with no notice, and references to the step broke. So did cut, Ctrl+Z, Ctrl+Y and paste.
- **Cause:** The first paste, or the undo of the cut, ended the cut for good.
- **Fix:** The tab follows the undos and redos of its cut and its paste, and resumes the cut if the latest has deleted the nodes again. Another tab still pastes a copy then.
- **Test:** `web/tests/page/cut-identity.spec.ts`.
