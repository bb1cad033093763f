# Steps that were pasted into an imported step landed behind the rest of its text

- **Found by:** an independent tester (a model).
- **Symptom:** "Close A. Open B." with two steps pasted before "Open" kept "Open B." in front of them.
- **Cause:** Only a step that holds its text directly was split.
- **Fix:** The rest of the paragraph and the later children move to a new step with the same conditions.
- **Test:** `clipboard-meaning.spec.ts`.
