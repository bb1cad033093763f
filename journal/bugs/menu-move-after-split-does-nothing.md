# Move down did nothing after a colleague split the chapter

- **Found by** an independent tester (a model).
- **Symptom.** The order was unchanged, with no notice. After a colleague's equal move, the chapter moved twice.
- **Cause.** The neighbour was looked up at the click, although the command acts on the manual as it was when the menu opened.
- **Fix.** Move up and Move down refuse with a notice if that neighbour has changed, as Indent does.
- **Test.** `outline-targets.spec.ts`.
