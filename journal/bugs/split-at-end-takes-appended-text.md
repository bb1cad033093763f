# A split at the end of a step took a colleague's appended text

- **Found by:** an independent tester of the merge rules (a model).
- **Symptom:** " Lock it.", appended to the step about valve A, was shown in the new step about valve B.
- **Cause:** A boundary preceded other devices' keys even if no text followed it.
- **Fix:** At the end of a text it follows them (`KeyFactory.createTextEndKey`).
- **Test:** `OverriddenEditTest.splitAtTheEndLeavesAppendedText`. `TextConflictTest.paragraphsThatTwoAuthorsAppendDoNotInterleave`
  now expects the two unbroken runs in the other order.
- **Attempts:** Using that key always interleaved the paragraphs that two authors append.
- **Later:** A paragraph that the same process had split off and typed to its end kept the former key, which held its run of paragraphs
  together. Such a split now opens a block of keys. Others append inside it, and its device's next boundary follows them there
  (`secondSplitAfterOwnTypingLeavesAppendedText`). Keys in a block have two more segments.
- **Regression:** An independent tester found that nested blocks got the 501st split at one paragraph's end refused. A key of over 32 segments now opens no block,
  so paragraphs that two authors add there can interleave, and a boundary no longer nests under the same device's next one (`repeatedSplitsAtTheEndAreNotRefused`).
  Twelve splits reached that limit, so it was raised and then [removed](../order-keys.md#blocks-at-every-depth).
