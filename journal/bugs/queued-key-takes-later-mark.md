# A queued key counts as typed under a later hull mark (open)

- **Found by:** a review of the code (a model).
- **Symptom:** The editor queues a key, as while its peer is stopped. The peer merges a colleague's mark of the section, and then saves the key. No conflict is listed.
- **Cause:** The editor sends a splice with the revision of its text, which says nothing about the marks of the ancestors. With a `base.version`, the peer lists the conflict.
- **Fix:** None was tried. The editor would have to send a version with each key. That also changes how the peer transforms and checks a splice.
- **Test:** `ConditionReviewTest.keyWhoseRevisionPrecedesAMarkIsListed` is expected to fail.
