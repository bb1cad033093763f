# A node revert ignored its version, or left the node deleted

- **Found by:** an independent API tester and a tester of the clients (models).
- **Symptom:** An undone part came back with its latest text. `location` answered `unchanged` below a deleted ancestor.
- **Cause:** `Reversion` only restored an undone part, and tested only the node's own delete marker.
- **Fix:** The rest of the revert is planned on a copy in which the part is restored. `location` tests the node's state.
- **Test:** `ChangeListingApiTest.nodeRevertGivesAnUndonePartTheRequestedVersion` and
  `locationRevertRestoresANodeOfADeletedSection`.
