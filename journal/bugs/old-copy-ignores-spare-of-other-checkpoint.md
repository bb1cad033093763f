# An older copy over a rejoined peer deleted the intact spare of a damaged table

- **Found by:** an independent tester (a model).
- **Symptom:** With one flipped bit in a table, the edits that only that table held were lost, and the saved edit behind them waited.
- **Cause:** A rejoin numbers its logs from 1, so the older copy counted as the latest. Only the continued checkpoint had its tables corrected.
- **Fix:** `TableCorrector` restores the tables of every checkpoint before any is chosen. Tables that stay damaged are kept aside with a note.
- **Test:** `ConfirmedEditsTest.olderCopyLosesNoConfirmedEditOrHistory` flips a bit in half of its seeds.
- **Not done:** Choosing the checkpoint by its version. Two diverged copies have no latest one, so the other copy must be salvaged completely anyway.
