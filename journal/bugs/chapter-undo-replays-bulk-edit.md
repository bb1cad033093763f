# The undo of one chapter replayed a whole bulk edit

- **Found by:** an independent tester (a model).
- **Symptom:** After a replacement in 120,000 paragraphs and its undo, the preview of the undo of 100 paragraphs took 15 s.
- **Cause:** The revert recorded the inverses of all nodes of its edits, and only then kept those of the chapter.
- **Fix:** It skips the nodes outside the subtree that no reverted edit has moved or split, themselves or with an ancestor (`UnrelatedTexts`).
- **Test:** `SubtreeRevertTest`.
