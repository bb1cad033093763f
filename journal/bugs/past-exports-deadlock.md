# Parallel exports of one date blocked all exports

- **Found by:** an independent API tester (a model).
- **Symptom:** 32 of 40 requests got 503 after 50 s.
- **Cause:** The build was queued in the pool whose threads waited for it.
- **Fix:** A build has its own thread.
- **Test:** `ReleaseApiTest.buildNeedsNoneOfTheWorkersThatWaitForIt`.
