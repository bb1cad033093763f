# A delayed key restored a mark that a colleague had removed

- **Found by:** an independent tester of the marks (a model).
- **Symptom:** A key at the end of bold text waited in the browser while a colleague removed the bold. All of it was bold again.
- **Cause:** The key names the whole range that its author saw marked, and the peer extended any remainder or tombstone of the mark over that.
- **Fix:** The range ends at the nearest erasure. A key that continues text whose mark is gone gets no mark.
- **Test:** `MarkExtensionTest.delayedKeysRestoreNoRemovedMark` and `delayedKeyRestoresNoUndoneMark`.
