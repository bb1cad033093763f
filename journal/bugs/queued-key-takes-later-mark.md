# A queued key counts as typed under a later hull mark (open)

- **Found by:** a review of the code (a model).
- **Symptom:** The editor queues a key, as while its peer is stopped. The peer merges a colleague's mark of the section, and then saves the key. No conflict is listed.
- **Cause:** The editor sends a splice with the revision of its text, which says nothing about the marks of the ancestors. With a `base.version`, the peer lists the conflict.
- **Fix:** None was built, because a reading of the code showed no small one. Sending `base.version` with each key is not enough:
  - A request has one version. `createBatch` merges those of its intents, or sends none if one lacks it, so a key would change the version of an Enter or a deletion in its batch, and the reverse.
  - With a version, `EditBuilder` also passes each splice through `BaseVersion.listRequiredParts` and `transformOperation`, and `UnseenMarks` accepts other splices. Typing has not been tested on that path.
- **A fix needs** a second version in a request, which only `ConditionRecorder` reads: the oldest page version of the batch's keys, with the user's own saved edits. The editor must keep it with each queued key. It adds an id for each site to each key's request, so its cost for a save must be measured.
- **Test:** `ConditionReviewTest.keyWhoseRevisionPrecedesAMarkIsListed` is expected to fail.
