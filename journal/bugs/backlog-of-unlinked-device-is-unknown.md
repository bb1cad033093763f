# A device that was known only from its exchange files had no backlog in `keel status`

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** Its row said "unknown" under *Changes behind*, however many files were imported.
- **Cause:** A backlog was a field of a sighting, which needs an address. Such a device has none.
- **Fix:** The status computes it from the device's stored report (`FileBacklogs`), also on a stopped peer. Only a peer that has imported one of its files knows it.
- **Rejected:** A sighting without an address would change the member table, its file and gossip. This was reasoned, not built.
- **Test:** `ExchangeFileTest.answerGivesTheBacklogOfAWriterThatWasNeverLinked`.
