# Enter or a paste over a selection fused the words around it

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** "valve 2" and "3 drains" were saved as "valve 23" and " drains".
- **Cause:** The deletion and the split named one revision, so the peer took the fused word for someone else's change, and split
  after it.
- **Fix:** The split names the text that its user saw, after the deletion. Both are still one edit.
- **Test:** `web/tests/page/input.spec.ts`, and the seeded `web/tests/page/random-faults.spec.ts`, both of whose seeds fail
  without the fix.
