# Several splices of one revision failed in a paragraph with a conflict

- **Found by:** an independent tester (a model).
- **Symptom:** The edit got an internal error, or a side took in a change of another sentence.
- **Cause:** The sides were compared at the offsets of the revision, which earlier splices of the edit had shifted.
- **Fix:** The offsets are mapped to the present text.
- **Test:** `DelayedSplicePropertiesTest.orderOfSplicesInOneEditChangesNoOtherSentenceOfASide`.
