# A neighbour confirmed an edit before it had synced it

- **Found by:** a developer (a model), from the code.
- **Symptom:** The author counted an edit as sent, although a power loss within a second would remove the neighbour's copy.
- **Cause:** Heartbeats confirmed the shown version.
- **Fix:** They confirm `Replica.getDurableCounter`.
- **Test:** `ConfirmationTest.editIsUnsentUntilANeighborHasSyncedIt` and `LocalEditTest.receivedEditIsDurableOnlyAfterItsSync`.
- **Cost:** An edit counts as unsent for up to a second longer.
