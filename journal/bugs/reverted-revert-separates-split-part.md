# The revert of a revert moved half of a paragraph

- **Found by:** an independent operator tester (a model).
- **Symptom:** After a move or deletion had raced with a split, two `keel undo` repeated it only for the first part.
- **Cause:** `InverseRecorder` ignored the parts that inherit a withdrawn entry.
- **Fix:** It records an inverse for each, as the stored undo does.
- **Test:** `RevertTest.repeatsAMoveOrDeletionForAConcurrentlySplitPart`.
