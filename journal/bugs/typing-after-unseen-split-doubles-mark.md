# Typing at a mark's end after an unseen split doubled the mark

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** A paragraph was split inside a conditional phrase while a key at its end was in flight. The export read
  "50 [product: tug] 0 [product: tug]" for 500, and an undo could remove the first paragraph's condition.
- **Cause:** The splice extended one half of the mark over the whole range of its author's revision, and so over the other half.
- **Fix:** The range is clipped to the paragraph that receives the insertion.
- **Test:** `MarkExtensionTest.typingAfterAnUnseenSplitExtendsOnlyItsOwnPart`.
