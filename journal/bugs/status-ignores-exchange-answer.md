# `keel status` listed a hull as behind after its file had confirmed every edit

- **Found by:** an independent tester (a model).
- **Symptom:** The time of the answer was shown with the backlog of the last link.
- **Cause:** An import updated the device's time, but not the sighting from which the backlog comes.
- **Fix:** It updates that sighting too, and gossip spreads it.
- **Test:** `ExchangeFileTest.answerUpdatesHowFarItsWriterIsBehind`.
