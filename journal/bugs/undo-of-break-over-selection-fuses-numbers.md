# The undo of a break that replaced a selection fused two numbers

- **Found by:** an independent tester (a model).
- **Symptom:** "10 or 20" became "1020" after a colleague had changed the sentence.
- **Cause:** The undo removed the break, and then skipped the restoration of the selection.
- **Fix:** A skipped splice repeats the break that its edit made there, with that edit's other splices at the break.
- **Test:** `PartialUndoTest.selectionThatABreakHasReplacedReturnsWholeOrNotAtAll`.
