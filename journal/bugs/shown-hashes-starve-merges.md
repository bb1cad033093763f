# Hashes of the shown content starved merges and large edits

- **Found by:** an independent tester (a model).
- **Symptom:** With one contended paragraph, a key every 3 s kept a heal and an insert of 2,500 nodes waiting for over 40 s. After an overload, backlogs grew without any load.
- **Cause:** Each version that lasted 2 s queued another hash on the storage workers. The version of a lagging peer stands still, so lag caused hashes, which caused lag.
- **Fix:** One hash runs at a time, none starts during a catch-up, a new version cancels it, and the next waits for ten times its duration.
- **Test:** `DeliveryTest.slowHashOfShownContentIsCancelledAndNotRepeatedAtOnce`.
