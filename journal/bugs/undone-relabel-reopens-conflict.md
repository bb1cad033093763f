# An undone relabel reopened a resolved conflict

- **Found by:** an independent tester (a model), as a lead.
- **Symptom:** One engineer resolved a label conflict while another relabelled the node and undid that. The conflict returned.
- **Cause:** A new label retracted none of those that it replaced, so the undo brought both sides back.
- **Fix:** It retracts them if there are several.
- **Test:** `TreeMergeTest.undoneRelabelReopensNoResolvedConflict`.
