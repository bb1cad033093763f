# A retry on an old copy was applied twice, without a conflict, if the first edit's history was lost

- **Found by:** the simulator; see [Retries](retries.md).
- **Symptom:** An edit reaches other peers only as state, its directory is replaced by an older copy, and the client repeats the request. The manual then has both edits.
- **Cause:** The key's hash was only in the edit.
- **Fix:** States and compositions carry the last keyed edit of each of 512 sites (`LatestRequests`), which is the one that a crash leaves unanswered. A join also brings [recent history](bug-joiner-sends-whole-manual.md).
- **Test:** `StateWithoutHistoryTest.retryOnAnOldCopyGetsTheFirstReplyOnceTheStateHasReturned` and `earlyRetryIsListedOnceACompositionHasReturned`.
- **Cost:** About 26 bytes a site in each composition and checkpoint.
- **Still open:** A request that a later one of the same run followed, or whose edit exceeds 4 KB. Carrying every key costs at least 8 incompressible bytes an edit in each heal and join, and was not built. Without the keys, the peer cannot tell a retry from a new request; refusing both until the history arrives would end all editing if it is lost. `retryOfARequestThatALaterOneFollowedGetsTheFirstReply` is expected to fail.
