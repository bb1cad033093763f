# The request that met a damaged file was not retried

- **Found by:** a test of a damaged reply table of 0.2.0. It holds for any table of any release.
- **Symptom:** Status 500, although the peer repaired itself at once. The editor does not repeat a save with that status.
- **Cause:** `corrupt` had the status of a lasting fault.
- **Fix:** It has status 503. No answer is possible before the repair, since the table may hold the key's first reply.
- **Test:** `RepairOnProcessTest.retryThatMeetsADamagedReplyTableGetsTheFirstReplyAfterStatus503`.
