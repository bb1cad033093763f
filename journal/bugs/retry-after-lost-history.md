# A retry on an old copy was applied twice, without a conflict, if the first edit's history was lost

- **Found by:** the simulator; see [Retries](../retries.md).
- **Symptom:** An edit reaches other peers only as state, its directory is replaced by an older copy, and the client repeats the request. The manual then has both edits.
- **Cause:** The key's hash was only in the edit.
- **Fix:** States and compositions carry the last 8 keyed edits of each of 512 sites (`LatestRequests`), which are those that a crash leaves unanswered. A join also brings [recent history](joiner-sends-whole-manual.md).
- **Test:** `StateWithoutHistoryTest.retryOnAnOldCopyGetsTheFirstReplyOnceTheStateHasReturned` and `earlyRetryIsListedOnceACompositionHasReturned`.
- **Cost:** In each composition and checkpoint, about 26 bytes a request before compression.
- **Still open:** A request that eight later ones of the same run followed, or whose edit exceeds 256 KB, or exceeds 4 KB with over 256 new nodes.
  No bound closes that. Two days of keys at 1,000 edits a second are 1.4 GB of incompressible hashes in each join.
  Without a key, the peer cannot tell a retry from a new request; refusing both until the history arrives would end all editing if it is lost.
  `retryOfARequestThatEightLaterOnesFollowedGetsTheFirstReply` is expected to fail.
- **Confirmed by a second reader (a model):** The hash of a key is in the edit's header, in the replies of its directory and in `LatestRequests`. Once the history is lost, the directory replaced and the slot evicted, no disk has it,
  and equal content does not prove a retry. Nothing is lost: both edits are shown. The information is gone because Keel bounds it, though: a bound above 8 would make the case rarer, at 26 bytes a request.

## Listing the retry of an insert

- **Found by:** an independent tester (a model), on real peers.
- **Fix:** The key is gone, but the state still has the nodes. For two days, a keyed insert is listed as `repeated_request` if a sibling with its type, label and text comes from this device's edits in a history gap, and has no known key.
- **Cost:** A deliberate copy of such a node is listed too, and dismissed with one click.
- **Still open:** The retry is applied, and that of a text change, move or attribute is not listed.
- **Test:** `StateWithoutHistoryTest.retriedInsertWhoseKeyIsLostIsListedOnce`.
