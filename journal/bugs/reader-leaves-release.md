# A reader left the release in force without knowing

- **Found by:** an independent tester (a model).
- **Symptom:** A link to a section, or Back, opened the draft. A superseded or withdrawn release looked valid, and the controls that a reader may not use failed only after a click.
- **Cause:** The release was chosen once, when the tab opened, and any URL without a state meant the draft.
- **Fix:** A reader's link stays in the shown release. A banner names a withdrawal and its reason, or a later release. Those controls are disabled.
- **Test:** `reader.spec.ts`.
