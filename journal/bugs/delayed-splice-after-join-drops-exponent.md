# A delayed splice after a join turned 10⁴ into 104

- **Found by:** an independent tester (a model).
- **Symptom:** The splice named a revision of the second paragraph. The conflict's shown side lacked that paragraph's marks.
- **Cause:** The join's head was in the other text, so the merge named the colleague's change by the node's id. Each mark has a later id, and so counted as added to the colleague's version.
- **Fix:** The change has the id of the latest head of the connected texts.
- **Test:** `DelayedSplicePropertiesTest.spliceAfterAnUnseenJoinOrSplitKeepsEachExponent`.
