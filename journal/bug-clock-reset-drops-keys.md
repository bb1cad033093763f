# Correcting a clock that was behind drops idempotency keys

- **Found by:** an independent delivery tester (a model).
- **Symptom:** An edit was saved with last year's date. After the correction, a retry was applied again, and an undo got `unknown_edit`.
- **Cause:** `ReplyIndex.computeMinRetainedMillis` takes a reply with a later timestamp for one that was written later.
- **Fix:** Open; not attempted. Monotonic timestamps would fix it, but a clock that was once ahead would then suspend expiry.
- **Test:** `LocalEditTest.keepsReplyWithATimestampBeforeThoseOfEarlierReplies`, expected to fail.
