# The merge of one paragraph blocked all saves

- **Found by:** an independent tester (a model).
- **Symptom:** While a page with 152 concurrent authors was read, a save in another section waited for 14 to 20 s.
- **Cause:** Pages, saves and events merged on the event loop whatever the cost, and each snapshot merged again.
- **Fix:** The event loop counts the work of its merges. Beyond a limit the request is rolled back, and starts again once a worker has merged that text. An event becomes a reset.
- **Test:** `LongRequestTest`, `SharedMergeTest`.
