# Each delivery behind lost history delayed the next by 3 s

- **Found by:** the simulator, in 1 of 3,000 seeds.
- **Symptom:** Two edits were still unsent 10 s after all peers showed them.
- **Cause:** Any progress in a gap restarted the timeout after which a source may skip lost edits.
- **Fix:** The remainder of such a gap may be skipped at once.
- **Test:** `DeliveryTest.eachDeliveryBehindLostHistoryDoesNotDelayTheNext`.
