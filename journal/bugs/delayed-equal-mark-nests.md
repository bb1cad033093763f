# The same format from two clients of one peer nested

- **Found by:** an independent tester (a model).
- **Symptom:** Two people made the same letters a subscript, and the export had a subscript of a subscript.
- **Cause:** Equal marks are shown once only if they come from two sites.
- **Fix:** An `addMark` that names a revision adds nothing where an earlier edit of its site has put an equal mark. The undo of that earlier edit then removes the only mark.
- **Test:** `DelayedSplicePropertiesTest.equalMarkOfTwoClientsOfOnePeerIsShownOnce`.
