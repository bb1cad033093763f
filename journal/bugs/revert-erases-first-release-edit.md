# A revert of concurrent edits erased a correction made on 0.1.0

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** Two concurrent edits of a paragraph were reverted. A third, unselected edit from 50 to 60 Nm was reverted with them, unreported.
- **Cause:** `ConcurrentSplices` recognized the edits of a text by their heads, which format 1 does not write.
- **Fix:** `EditedFamilies` also counts the steps on characters. The replayed text must equal the stored one, which detects an edit that is stored after the reverted ones.
- **Test:** `FormatOneEditsTest.revertOfConcurrentSplicesKeepsAnUnselectedEdit`.
