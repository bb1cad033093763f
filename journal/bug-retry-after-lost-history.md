# Open: a retry on an old copy is applied twice, without a conflict, if the first edit's history is lost

- **Found by:** the simulator; see [Retries](retries.md).
- **Symptom:** An edit reaches other peers only as state, its directory is replaced by an older copy, and the client repeats the request. The manual then has both edits.
- **Cause:** The key's hash is only in the edit. Once that is destroyed, no peer can relate the two.
- **Why it is open:** A fix must put the hashes of recent edits into compositions and checkpoints, at 8 incompressible bytes an edit, and merge and expire them identically on all peers. That was not attempted.
- **Test, expected to fail:** `StateWithoutHistoryTest.retryOnAnOldCopyGetsTheFirstReplyOnceTheStateHasReturned`.
