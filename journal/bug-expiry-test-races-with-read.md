# The browser test of an expired edit failed now and then

- **Found by** CI.
- **Symptom:** "after a day, a number is saved whole or not at all" waited 30 s for an edit request that never came.
- **Cause:** the test killed the peer and then expected a key to cause a request. A page has one I/O loop. If its background read begins
  between the kill and the key, the loop retries that read, and the key waits in the stored queue. That is correct, but the test needs a request in flight.
- **Fix:** the test aborts edit requests, waits for the first one, and then kills the peer. Its assertions are unchanged.
- **Test:** `web/tests/page/queue.spec.ts`.
