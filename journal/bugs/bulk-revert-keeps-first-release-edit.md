# A bulk revert kept a value typed on 0.1.0

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** `keel undo --since` covered an edit of 0.1.0 and two later concurrent edits of its paragraph. The first stayed, unreported.
- **Cause:** That edit has no text head, so `ConcurrentSplices` took its baseline after it.
- **Fix:** `EditedFamilies` also counts the steps on characters.
- **Test:** `FormatOneEditsTest.revertOfConcurrentSplicesIncludesAnEarlierSelectedEdit`.
