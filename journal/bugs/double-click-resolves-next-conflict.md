# A double click decided two conflicts

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** The next card's button was under the pointer at the second click.
- **Cause:** `ActionButton` disabled only itself.
- **Fix:** It ignores the later clicks of a multiple click.
- **Test:** `web/tests/shell/panels.spec.ts`.
