# A device that is known only from its exchange files has no backlog in `keel status` (open)

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** Its row says "unknown" under *Changes behind*, however many files are imported. That is true but unhelpful; `keel holders` does answer for it.
- **Cause:** A backlog is a field of a sighting, which needs an address, in the member table, its file, gossip and the API. Such a device has none.
- **Not fixed,** and not attempted: it needs sightings without an address in all four.
- **Test:** `ExchangeFileTest.answerGivesTheBacklogOfAWriterThatWasNeverLinked` is expected to fail.
