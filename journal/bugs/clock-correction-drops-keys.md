# Correcting the clock dropped idempotency keys and undo data

- **Found by:** an independent storage tester (a model).
- **Symptom:** After a correction by three days, a retry inserted a step twice, and its undo got `unknown_edit`.
- **Cause:** A reply expired when the wall clock was 48 hours past it.
- **Fix:** Two such intervals must have passed: one up to a later reply, and one since. One correction lengthens only one of them.
  A monotonic clock was rejected, because it does not survive a restart.
- **Test:** `LocalEditTest.keepsRepliesThroughAClockCorrectionAndARestart`. `dropsExpiredReplies` and `ArchiveTest.dropsExpiredReplyTableThatIsTooLargeToMerge`
  required expiry after a single step of the clock, which is this bug. They now take two steps, and keep their assertions.
- **Cost:** Replies stay for at least four days, so their tables are about twice as large.
