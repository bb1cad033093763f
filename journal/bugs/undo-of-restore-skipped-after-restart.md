# After a restart, own undone typing kept a restored node

- **Found by:** an independent tester of the core (a model).
- **Symptom:** Restore, replace a word, undo, restart, undo: the last undo was skipped.
- **Cause:** The restart forgot who had restored the characters, so they counted as a colleague's.
- **Fix:** Characters that an undo on this device has restored are nobody's new content.
- **Test:** `OverriddenEditTest.ownUndoneTypingKeepsNoRestoredNodeAfterARestart`.
