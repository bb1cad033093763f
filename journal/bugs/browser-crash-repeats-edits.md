# After a browser crash, saved typing was sent again

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** 25 became 2525.
- **Cause:** The browser writes `localStorage` lazily, so an old queue returned, and only its first batch had an idempotency key.
- **Fix:** Each intent gets its key when it is made, and the division into batches depends only on the queue. An old copy
  therefore gets the first replies.
- **Test:** `web/tests/page/queue.spec.ts`.
- **Cost and limits:** Waiting for a durable IndexedDB write before each request was rejected, as it adds an fsync to every
  keystroke.
