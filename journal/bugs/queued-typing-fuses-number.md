# Queued typing fused with a colleague's number

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** A queued 50→55 and a colleague's 50→60 gave 65, with no conflict. Ctrl+Z and a correction by hand while the peer
  was stopped gave 500.
- **Cause:** Each intent was converted against the newest page, so the peer took its author to have seen that text.
- **Fix:** An intent keeps the text and character identities that its user saw. If the page differs, the request describes that
  text in `base.texts`; `RevisionRebuilder` finds its keys in the stored text and the tombstones, and the usual word rule merges
  it.
- **Test:** `BaseStateTest` (500 seeds against the cached revision); `web/tests/page/seen-state.spec.ts`.
- **Cost and limits:** The first version indexed runs family by family and missed some after a join; seed 319 showed it. It also
  refused runs in another order than their keys, which the three-user browser test produced, because the page only predicts the
  order of concurrent insertions. The stored queue has version 2, and reads version 1.
