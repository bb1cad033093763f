# A restore inside a deleted section could not be reverted

- **Found by:** an independent operator tester (a model).
- **Symptom:** `keel undo` found nothing to revert, and the obsolete step stayed.
- **Cause:** The replay has no ancestors, so the node seemed live before its restore.
- **Fix:** An earlier deletion of an ancestor that still holds gives the prior state. `keel undelete --parent` restores before it moves.
- **Test:** `RevertTest.revertsARestoreInADeletedSection`.
- **Limit:** The history does not tell whether a plain move had seen such a deletion, so its revert keeps the node.
