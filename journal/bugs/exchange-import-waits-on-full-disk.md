# An exchange import waited in silence on a full disk

- **Found by:** an independent tester (a model).
- **Symptom:** The command neither ended nor printed anything.
- **Cause:** The merge queue retries for ever, and told only the log.
- **Fix:** An imported difference reports the first failure to its request. It stays queued, so it is merged once there is space.
- **Test:** `DeliveryTest.importOnAFullDiskFailsAtOnceAndIsMergedLater`.
