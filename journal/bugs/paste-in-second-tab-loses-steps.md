# A paste in a second tab lost the cut steps

- **Found by:** an independent tester (a model).
- **Symptom:** With the peer stopped, a new and an old step were cut in one tab and pasted in another. After the restart the cut was saved, and the whole paste refused.
- **Cause:** The second tab queued a move of the first tab's temporary id, whose stored id it never learns.
- **Fix:** A paste moves a subtree only if its root is stored, or is created by this tab's queue. It copies the others, with a notice if they hold a stored node.
- **Test:** `web/tests/page/cut-identity.spec.ts`.
