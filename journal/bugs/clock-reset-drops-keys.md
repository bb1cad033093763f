# Correcting a clock that was behind dropped idempotency keys

- **Found by:** an independent delivery tester (a model).
- **Symptom:** An edit was saved with last year's date. After the correction, a retry was applied again, and an undo got `unknown_edit`.
- **Cause:** Expiry took a reply with a later timestamp for one that was written later.
- **Fix:** A stored reply names its checkpoint, and only a later one can expire it (`ReplyExpiry`).
- **Rejected:** Monotonic timestamps suspend expiry after a clock that was ahead. A clock of clamped steps expires keys after two starts with a dead battery.
- **Test:** `LocalEditTest.keepsReplyWithATimestampBeforeThoseOfEarlierReplies`.
- **Cost:** About 3 bytes a reply.
