# Typing in a split-off paragraph in a merged cell listed a false conflict

- **Found by:** an independent tester (a model).
- **Symptom:** The second part of a split paragraph was moved into a merged cell. Typing in it listed a `concurrent_split`, which more typing did not close.
- **Cause:** The text is stored in the first part. `ChangedSlots` looked for an entry only above that node, so the new content got no [slot record](../slot-records.md).
- **Fix:** It also starts from the node that shows the text: the one that the operation names, or for an undo, revert or choice each changed member of the family.
- **Test:** `MovedTextInCellTest`.
