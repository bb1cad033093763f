# Typing in the part of an undone split gave 500

- **Found by:** independent testers of the merge rules and of the guards (models).
- **Symptom:** A `text` operation with the undone part's own revision threw `ArrayIndexOutOfBoundsException`.
- **Cause:** That revision has an empty key range, in which no key can be created.
- **Fix:** The part is split off again and gets the text at its start, with a space if two words would fuse.
- **Test:** `OverriddenEditTest.typingInTheRevisionOfAnUndonePartSplitsItOffAgain`.
