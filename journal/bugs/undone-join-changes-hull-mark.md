# The undo of a join changed a hull mark, and its redo was skipped

- **Found by:** an independent tester (a model).
- **Symptom:** One author joined two paragraphs with different marks, split or marked the result, and undid both edits. The second paragraph silently had the mark of the first. After a mark, a join and the undo of both, the redo of the join was skipped.
- **Cause:** `AttributeScopes` took any later record for a change of the attribute. Splits, undos and redos write records too, and nothing stored the values at the join.
- **Fix:** A join writes a difference record, with a hash of both values, for each attribute that differs. While the nodes have those values, a separation copies nothing and a redo joins them. That costs one entry for each such attribute.
- **Test:** `ConditionUndoPropertiesTest`.
