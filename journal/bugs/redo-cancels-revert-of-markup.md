# An undo and its redo cancelled a concurrent revert of inline markup

- **Found by:** an independent tester (a model).
- **Symptom:** Ben reverted Ann's link while she undid and redid it. The link stayed, with no conflict.
- **Cause:** A redo inserts the mark under a new id, which the revert has not seen. `ReversalRecorder` took marks for a part of the text, and wrote no [record](../reversals.md).
- **Fix:** The reversal of an edit that only adds or removes marks has a record for each mark, on the paragraph in which it starts. Its hash is that of the mark's id, so the conflict ends for good with that mark.
  Edits that also change text or structure were [fixed later](redo-cancels-revert-of-mixed-edit.md).
- **Test:** `RedoAgainstRevertTest`, the cases `MARK`, `MARK_IN_A_PART` and `MARK_REMOVAL`.
