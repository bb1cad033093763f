# A pipelined save overtook a large edit

- **Found by:** an independent tester of the HTTP API (a model).
- **Symptom:** An insertion after a pipelined undo of 2,500 changes was applied first, inside a word.
- **Cause:** The next request started whenever a save was unfinished, but a large edit is then still being built on a worker.
- **Fix:** It starts only if the edit has been applied.
- **Test:** `HttpProtocolTest.pipelinedSaveDoesNotOvertakeALargeEdit`.
