# The restore of a paragraph that was deleted with its host could not be undone

- **Found by:** the intention checker (`structure`, seed 91004137).
- **Cause:** The undo of that restore was a new join, which needs a live host.
- **Fix:** If the host is deleted, the undo withdraws the restore.
- **Test:** `PartialUndoTest.restoreOfATextThatWasDeletedWithItsHostIsUndone`.
