# A revert and its undo cancelled a colleague's undo of an attribute

- **Found by:** the intention checker, and an independent tester (a model) for the skipped revert.
- **Symptom:** Ann undoes the removal of a hull mark, while Ben reverts that removal and undoes his revert. The mark stayed removed, with no conflict.
  Also, the revert of a revert was skipped if a concurrent removal hid the value that the first had restored.
- **Cause:** An undo removed a retraction, and its redo wrote a new one, which hid every copy of the value.
- **Fix:** An undo *revokes* the retraction, and a redo revokes that revocation, so each cancels only what it has seen (`Retractions`). A restored value that is hidden counts as unchanged.
- **Tests:** `ValueUndoPropertiesTest`.

`editThatIsRevertedAtOnceChangesNoResult` has up to six changes, removals, undos and reverts of one attribute. Its failing histories:

| Rule | Of 10,000 |
| --- | --- |
| Before | 235 |
| The redo removes the revocations that it has seen; this moved the fault to the undo of a restoration | 74, with equal clocks |
| Revocations of revocations, only for removals | 50 |
| Also show a replaced value beside a removed one (dropped) | 105 |
| Revocations for replacements too, and hidden values count as unchanged | 15 |
| Removing an absent attribute changes nothing, and a revert reads the values before any revocation | 7 |

- **The rest** had [another cause](revert-and-undo-change-attribute.md).
- **Cost:** An undo inserts a revocation where it removed a retraction. A node keeps about 32 of both, as before. Table layout has no revocations.
- **The Lean definitions lagged:** `LeanDifferentialTest` failed in CI with seed 79, as Lean still let a revoked retraction hide a label.
  It had no links either, which the 600 histories had never shown. `proof/Keel/Retractions.lean` now mirrors both; no theorem changed.
