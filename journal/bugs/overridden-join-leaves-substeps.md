# An overridden join left its substeps under another step

- **Found by:** an independent tester of the merge rules (a model).
- **Symptom:** A joined Q to P while B deleted or moved either, or put a warning between them. The substeps of Q were under P, and
  no conflict named them.
- **Cause:** A join moves the children by ordinary targets, which apply whether or not it holds.
- **Fix:** Each such child is a `concurrent_move` whose second side is its position in Q, so `resolve` returns it
  (`JoinedChildren`). The moves of two equal joins are no longer a conflict; `SplitMergeTest` expected that needless one, and now
  expects none.
- **Test:** `OverriddenEditTest.childrenOfAnOverriddenJoinAreListedAndCanReturn`.
- **Attempts:** A target that applies only while its join holds would need no conflict. It was rejected on paper: placements would
  depend on liveness, which depends on placements.
