# A rejoin confirmed edits whose history no other peer had

- **Found by:** an independent delivery tester (a model).
- **Symptom:** After `keel rejoin` on a slow link, the unsent count was 0 while the neighbour lacked the history.
- **Cause:** A neighbour's state confirms the edits in a local history gap. After a rejoin, local edits are such a gap until the salvage files fill it.
- **Fix:** No gap confirms an edit while a salvage file may fill it.
- **Test:** `ConfirmationTest.stateConfirmsNoEditWhileSalvageMayRestoreItsHistory`, with a fake replica.
